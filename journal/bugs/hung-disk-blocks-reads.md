# Reads waited for a disk that hung

- **Found by:** a fault test that blocked one node's file operations for 20 s
- **Symptom:** Reads on that node, and the commits behind them, took the whole 20 s.
- **Cause:** The node's connections were healthy, so a client whose read waited in `pread` had no reason to ask elsewhere.
  If only reads hung, the node also kept its leaderships.
- **Fix:** A node is unfit once a client has waited 1 s for one read of a file. When it leads no partition any more, it answers
  its queued and running reads as `unavailable`, and the clients repeat them. If no other node can lead, they go on waiting.
- **Test:** `read_from_another_node_while_reads_of_a_disk_hang` in `tests/failures`.
