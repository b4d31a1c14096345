# The Python client leaked cancelled calls and abandoned holds

- **Showed as** 21 KiB for each closed listen, and a `Hold` without a reference that stopped compaction for ever.
- **Cause:** with `SingleThreadedUnaryStream`, gRPC keeps a call until its caller has received every event, and `cancel` hides the rest.
  The renewal thread of a hold kept the hold alive.
- **Fix:** the receiving thread drains the events, through two private members of gRPC. It must not do so after an exception
  within gRPC's own wait, which has destroyed the queue. The renewal thread has a weak reference.
- **Rejected:** dropping the option, which triples the CPU time of a small read (`../session.md`).
- **Result:** 49 MiB before and after 3,000 listens.
- **Tests:** `clients/python/tests/test_resources.py`, which also fails if gRPC renames those members.
