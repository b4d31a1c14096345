# `recover vouch` made empty replicas trusted

**Found by** two testers of recovery.

**Symptoms.** After a vouch for nodes that had all merely rebooted, a removed voter and an empty replica on a drained node elected
a leader, and the current voters destroyed their replicas. After a vouch for a wiped node, the catalog lost a table and issued its
id again, so one tenant read another's rows.

**Cause.** A vouch applied to every recovering replica, also to those known to be empty. And a catalog that lost entries through
it had no forced term, so it neither skipped ids nor compared itself with the partitions.

**Fix.** Only unverified replicas are vouched for, and the command names the stale ones. A disk image still passes for a reboot, so
a vouched catalog always takes a forced term. Partitions and the authority do not: gaps in history and fenced leases would be the
price of every correct vouch, and a wrong one there loses only what the command says that it can.

**Cost.** After a vouch for the catalog, collections are served only once every partition has a leader.

**Tests.** `vouch_for_a_rebooted_disk_and_not_for_a_wiped_one`, `refuse_to_vouch_for_a_wiped_disk` and
`skip_what_a_wrongly_vouched_catalog_lost`.
