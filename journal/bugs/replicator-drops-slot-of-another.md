# The replicator drops the slot of another

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** Two tenants with the default slot took 9 snapshots in 20 s. A resumed former leader dropped the slot of its successor.
- **Cause.** A slot was selected only by name, and nothing fenced commands in PostgreSQL.
- **Fix.** Sessions carry their owner and a timestamp in `application_name`. A leader ends earlier ones, yields to later ones, and refuses a slot that another consumer uses.
- **Test.** `refuse_slots_and_tables_of_others`, `yield_to_later_leader_and_end_sessions_of_earlier_one`.
