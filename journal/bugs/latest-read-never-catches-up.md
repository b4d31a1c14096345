# A latest read never finished on a slow partition

- **Found by:** a run of 5 and 10 nodes under load, with one node's delay rising gradually
- **Symptom:** While a leader's round trip was 400 ms, latest reads, and so read-then-write transactions, timed out for up to 28 s with
  "has not reached the read's time". Blind commits took under 2 s.
- **Cause:** The leader waited 500 ms for the upper to pass the read's floor, and the next send got a new floor. An upper that always
  lagged by more, behind slow entries or undecided transactions, passed none.
- **Fix:** The wait doubles with each send of a read that needs a floor, up to the leader's limit of 5 s.
- **Test:** `grey::read_latest_while_every_entry_takes_over_half_a_second`.
