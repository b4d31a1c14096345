# A node that resumed made coordinators repeat each request hundreds of times

- **Found by** a tester of the commit path, in four runs of five. Release 0.6.0 has it too.
- **Shows as** no commit for 14 to over 60 s after a pause of one or more nodes, at 8,000 table writes a second in transactions across tenants. A data thread spends one round of that length in `Coordinator::record_loss`.
- **Cause:** a resumed node answers all K probes that it has missed at once. Each answer repeated all N open requests, since their recipient is recorded only when they leave.
  If the node counted as unreachable, the copies went to the coordinator's own node, and each refusal scanned all tasks: K × N × N steps. That long round did the same to the other nodes.
- **Fix:** the coordinator collects losses and leaders, and visits its tasks once before each send. An answer repeats nothing unless the copies would go to that node.
  A second tester still saw stalls of 28 s on a loaded debug build: the leader built the ranges of every open transaction for each copy. It now visits only those with preconditions, and the next entry.
- **Cost:** none. A round with answers visits each task once.
- **Test:** `repeat_a_request_once_for_all_answers_of_a_round`.
