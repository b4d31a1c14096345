# A follower counts as full for a few seconds after a drop has freed its disk (open)

- **Found by:** the regression script `full_follower_never_recovers`, in 3 of 28 runs from `7d7d8e8` on, and none of 6 before
- **Symptom:** Another node was killed as soon as the drop had freed the disk. Commits 2 s later were `overloaded`. In the one failure that was
  observed further, the error named a nearly full replica, and commits succeeded 1 s later.
- **Cause:** Not traced, and no fix was tried.
- **Test:** None yet.
