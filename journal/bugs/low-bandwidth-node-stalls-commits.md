# A node with low bandwidth stalls small commits

- **Found by:** a tester of the core
- **Symptom:** With one node at 50 kB/s beside commits of 300 kB, small commits stalled for 16 to 51 s. Release 0.4.0 stalled for 1.2 s.
- **Cause:** Timeouts are 20 times longer on a busy link, so that a large commit deposes no leader, and a saturated link is always busy.
- **Open.** It has no test. Replacing the leader after a round trip of 1 s cut the stall to under 5 s, but caused many more elections
  where every link is slow. Without the longer timeouts, one large commit on slow links deposes every leader.
