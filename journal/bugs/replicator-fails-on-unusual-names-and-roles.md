# The replicator fails on ordinary names, roles and settings

- **Found by** a tester of the PostgreSQL replicator.
- **Symptom.** A publication that needs quotes was copied and never followed. A role that is no superuser, a table without columns, a password that SASLprep changes, an MD5 password and a timeout of the server each stopped it.
- **Cause.** The tests used one superuser, plain names and default settings.
- **Fix.** Identifiers are quoted, the query joins by name, both forms of a password are tried, and a session sets its timeouts. All tests use a plain role.
- **Test.** `follow_unusual_names_and_keys_without_snapshots`, `log_in_with_each_kind_of_password_despite_defaults_of_role`.
