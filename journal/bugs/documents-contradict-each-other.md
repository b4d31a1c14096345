# The documents contradicted each other

- **Found by:** a comparison of the promises of release 0.4.0
- **Symptom:** Pages disagreed on the error for a compacted precondition, the atomicity of a large create, `--memory-limit`, a client's
  connections, when to use relays, refusals of lease requests and how long a revocation takes.
- **Cause:** Each fact was stated on several pages, and a change updated only some of them.
- **Fix:** The pages now state what the code does. A create is atomic in batches of 16,000, and `--memory-limit` is a target that is not
  enforced. Contradictions that were resolved in the code have their own files, such as those on [`Freshest` reads](freshest-read-after-drop.md),
  [sequence numbers](reused-sequence-number.md), [holds at 0](gap-under-hold-at-zero.md) and [write rates](split-tenant-exceeds-write-rate.md).
- **Test:** None compares the pages.
