# Damage in the log or a manifest raised no alert

**Found by** a tester of deployments: the scrubs logged a flipped bit, and `jovial_corruptions_total` stayed 0.

**Cause.** Only damage in batch files was counted. The rule also needed an increase, so it missed damage that a start finds before the first scrape.

**Fix.** The log counts what opening and scrubbing find, and the manifest's scrub counts too. The rule also fires for a count above 0
in a process's first hour. Damage in `identity` was [counted later](identity-damage-not-counted.md).

**Tests:** `count_corruption_found_at_open`, `scrub_repairs_a_damaged_or_deleted_segment`,
`rewrite_a_damaged_missing_or_superseded_manifest`, and "JovialCorruption at a start" in `alerts_test.yaml`.
