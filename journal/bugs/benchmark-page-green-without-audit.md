# An unverified benchmark's page was green

**Found by** a tester of deployments, by killing two nodes before the final audit. CPU and memory also fell to 0 in the last second.

**Cause.** The page looked only at the violations, and drew a second without a sample as 0.

**Fix.** It uses the check that decides the exit code, and leaves such seconds out. **Test:** `merge_parts_from_network_and_from_directories` in `tests/bench.rs`.
