# The planted bugs and the larger model checks, before release 0.7.0

Both ran at `6920d984`, before the release's last fixes, on five cores of a busy machine.

## Planted bugs

All 97 bugs of that commit ran, and 88 were found. The build took 11 minutes, and 100 seeds of the `store` profile about 30 s.
The search ended for lack of time, far below the script's 20,000 seeds. An earlier run needed up to 1,500, so **the 9 that were missed are undecided.**

**Missed,** with the number of seeds that ran:
`answer-ahead-without-version` (100), `answer-offset-without-version` (100), `hold-batch-at-last-stamp` (300), `ignore-gap-in-feed` (100), `omit-local-floor` (300),
`read-source-after-unapplied-drop` (100), `resolve-in-stale-copy` (300), `route-to-lost-node` (300), `skip-stream-epoch` (300).

**Found by their unit tests,** 8:
`drop-during-swap`, `ignore-floor-of-hub`, `ignore-incarnation`, `ignore-shared-commit`, `keep-moving-after-drop`, `open-stream-before-decision`, `serve-adopted-copy`,
`use-promise-of-earlier-term`.
`ignore-write-to-watched-range` was added later. Its test failed with that edit made by hand.

**Found after the first 100 seeds,** 6, with the seed:
`keep-history-version-across-recovery` (170), `rejoin-without-entry` (513), `report-reader-of-other-source` (284), `reuse-announced-batch` (237),
`skip-guard-of-known-rows` (109), `vote-before-sync` (116).

**Found within 100 seeds,** 74, with the seed:
`accept-any-history-version` (77), `accept-minority-witness` (41), `accept-page-at-any-position` (5), `acknowledge-before-sync` (0), `advance-superseded-source` (83),
`announce-margin-on-follower` (0), `close-beyond-margin` (32), `close-past-entry-in-flight` (0), `commit-on-follower-among-five-voters` (0),
`commit-on-follower-before-sync` (0), `commit-on-follower-past-membership` (6), `commit-on-recovering-follower` (3), `commit-under-old-membership` (6),
`compact-past-hold` (0), `count-estimate-as-report` (26), `describe-before-decision` (0), `describe-refused-collection` (0), `drop-before-decision` (0),
`end-lease-before-expiry` (6), `follow-refused-predecessor` (2), `forget-forced-no` (8), `forget-outcomes` (0), `forget-timeline-estimate` (26),
`freshest-before-name` (0), `hold-without-name-version` (0), `ignore-hold-in-flight` (7), `ignore-lost-departure` (0), `ignore-lost-history` (0),
`ignore-min-timestamp` (14), `ignore-pending-rename-in-loss` (3), `ignore-predecessor` (40), `ignore-undecided-in-loss` (1), `ignore-undecided-upper` (5),
`keep-old-rows-of-source` (0), `lose-holds-in-move` (0), `lose-watermarks-in-move` (79), `lower-watched-upper` (2), `never-release-holds` (0), `notify-before-sync` (0),
`omit-lagging-tables-from-frame` (4), `omit-watchers-of-departure` (8), `order-dropped-owners-by-id` (0), `overlook-follower-commit-in-read` (7),
`promise-beyond-margin` (0), `raise-excepted-hold` (0), `read-before-decision` (0), `read-before-floor-is-closed` (5), `read-during-install` (9),
`read-on-recovering-replica` (0), `read-without-quorum` (3), `release-without-every-vote` (0), `remove-hold-by-former-name` (0), `rename-before-drop` (7),
`repeat-evicted-catalog-mutation` (21), `reply-before-publish` (46), `report-unknown-as-failure` (0), `resend-indeterminate-batch` (19), `reveal-before-publish` (8),
`reverse-merged-results` (13), `serve-before-assignment` (0), `serve-rebuilt-source` (0), `skip-expiry-check` (5), `skip-floor-of-every-part` (30),
`skip-floor-of-witness` (64), `skip-floor-read` (4), `skip-guard-of-old-rows` (62), `skip-guard-of-upsert` (62), `skip-precondition-check` (1),
`start-within-margin` (67), `swap-hold-timestamps` (83), `use-promise-before-its-entry` (0), `vote-before-publish` (4), `vote-no-while-suspended` (1),
`vote-while-recovering` (2).

## Model checks

All nine ignored checks ran, in 55 minutes at a low priority. Eight passed.

`keep_committed_entries_with_five_voters_and_two_wipes` found two leaders of one term. Two wiped voters learn that their rejoin entries are committed, and so count as
unverified. They then vote, with empty logs, for a second candidate of the same term. The product prevents that with [a vote floor](bugs/wipe-beside-rollback.md), which the model
had never had. With the floor the check passes, in 25 million states. No code of the product changed.
