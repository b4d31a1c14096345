# The README's benchmark command failed

- **Found by:** a run of the README's commands in a fresh clone
- **Symptom:** `cargo run --release -- bench workloads/brief.toml` could not determine which binary to run.
- **Cause:** The workspace has three binaries, and had no default.
- **Fix:** `jovial` is the `default-run`.
- **Test:** `.ci/run` calls `cargo run` without naming a binary.
