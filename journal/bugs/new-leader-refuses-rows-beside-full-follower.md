# One full follower made a leader refuse rows for a moment

- **Found by:** not recorded. The fix for [full followers](full-followers.md) caused it, and no release has it.
- **Symptom:** Rows were `overloaded` although two of three disks had space.
- **Cause:** After an election or a brief delay, the follower with space did not count as caught up, so the leader seemed to need the full one.
- **Fix:** The leader refuses rows only once it has needed a full voter for 500 ms.
- **Test:** `accept_rows_beside_a_full_follower_while_the_other_is_briefly_delayed`
