# A view on a relayed worker falls behind on an overloaded machine (open)

- **Found by:** a tester of recorded histories, and repeated by a tester of sessions
- **Symptom:** A view of a bulk source advanced 3 to 5 s in each 10 s, until its latest reads timed out. A directly connected worker kept up.
  No fault is needed, and the view catches up once the relay has CPU.
- **Probable cause, not confirmed:** A relay's channel carries 256 KiB per round trip, and a view alternates between receiving and appending.
- **Fix:** None was tried. The README lists it as a limit of throughput.
- **Test:** None.
