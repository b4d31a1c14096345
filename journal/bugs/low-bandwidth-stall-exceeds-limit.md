# A node with low bandwidth can stall a commit for over 5 s (open)

- **Found by:** the simulator, with `--profile single-fault --fault low-bandwidth`, as the worst of 160 seeds
- **Symptom:** One commit took 5.6 s. Nothing is lost or answered wrongly.
- **Cause:** Known in part. The node kept its leaderships for 3.6 s, as one follower's link was fast at first, and learned of the new term
  1.5 s later. Other commits took the detours in under 2.5 s. Why this one did not is not established.
- **Test:** None. The seed, 7049, does not replay on other commits.
