# A node restarts with an invalid zone

- **Found by** a tester of the fixes for links.
- **Symptom.** With a `--zone` of 300 bytes, a node that had joined logged a warning and kept its zone. A new node exits.
- **Cause.** Only the catalog checks the name, and a node does not wait for that at a restart.
- **Fix.** The node checks the name with its other options, by the catalog's rule. It costs nothing.
- **Test.** `test_refuse_invalid_zone_at_restart`.
