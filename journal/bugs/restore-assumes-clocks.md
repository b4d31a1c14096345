# A cluster from `init --from-backup` repeated timestamps on other machines

**Found by** a review, and shown by a tester of recoveries.

**Symptoms.** After a backup, the clocks were an hour ahead for 3 s. On rebooted machines, the restored cluster committed 3,594 s too low. Old clocks that led by 20 s had the same effect.

**Cause.** The command assumed that the clocks had been correct.

**Fix.** It requires `--trust-clocks` or `--min-timestamp`, unless the nodes have the markers of a majority of that cluster's last timeline replicas.

**Cost.** A restore on new or rebooted machines needs one more option.

**Tests.** `ask_about_the_clocks_before_a_restore_on_other_machines` and `require_a_majority_of_the_latest_generation`.
