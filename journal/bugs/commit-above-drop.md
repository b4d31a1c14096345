# A transaction committed above the drop of one of its tables

- **Found by** testers of the commit path, of recorded histories and of open leads.
- **Symptom:** a table was dropped and created again while a transaction on it and on another partition was undecided. At
  the commit's timestamp, the successor answered without the row. Preconditions and metadata versions passed in the same way.
  Across slow zones, a latest read also returned a table that a listing had shown as dropped.
- **Cause:** a partition applied and reported a drop at once. A yes vote can commit at any later timestamp, and a floor can
  be below a drop that is not published. The project's test discarded the commits above the drop.
- **Fix:** a drop takes effect with the decision of the last transaction that uses the collection, and meanwhile the
  partition votes no on new ones. It is confirmed and reported only then, and once its timestamp is published.
- **Cost:** a drop, the next creation of its name and listings wait for those decisions, and so for the other participants' quorums.
- **Tests:** `drop_follows_every_transaction_that_has_a_vote_on_the_table`, `stay_atomic_when_table_is_dropped_between_vote_and_decision`,
  and the simulator's planted bug `drop-before-decision`.
