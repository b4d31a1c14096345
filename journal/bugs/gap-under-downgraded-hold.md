# A source's writer could leave a gap under a downgraded hold

- **Found by** a tester of the commit path.
- **Symptom:** after two downgrades within 5 s, a gap over the hold was accepted, and one over its old timestamp was refused.
- **Cause:** replicas check a gap against the logged holds, and most downgrades stay with the leader.
- **Fix:** the leader logs every downgrade that puts a hold at or above a source's upper. No gap can cover any other, so
  the check is exact across a change of leader too. **Cost:** such downgrades are logged in full.
- **Test:** `check_gap_against_latest_downgrade`.
