# A node with low bandwidth can stall a commit for over 5 s (open)

- **Found by:** the simulator, with `--profile single-fault --fault low-bandwidth`, in 2 of 240 seeds
- **Symptom:** Commits took 5.6 and 5.2 s. Nothing is lost or answered wrongly. Before [large messages took detours](narrow-link-stops-large-transactions.md),
  the worst of 280 seeds was 4.7 s. The samples are too small to show or exclude a regression.
- **Cause:** Known in part. In both, the links saturated one after another. In the first, the node
  kept its leaderships for 3.6 s, as one follower's link was fast at first, and learned of the new term
  1.5 s later. Other commits took the detours in under 2.5 s. Why this one did not is not established.
- **Test:** None. The seeds, 7049 and 8011, do not replay on other commits.
