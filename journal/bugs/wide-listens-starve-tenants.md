# One tenant's idle listens on many tables slowed other tenants' commits

**Found by** a tester of limits. 87 listens on 4,000 tables each took another tenant's commits from 6 ms to 64 ms, and none was refused.

**Cause.** A long poll had no charge, since it costs nothing while it waits. But each one costs the data thread time for every target, four times a
second or at every write.

**Fix.** A node starts a tenant's polls at 250,000 targets a second at most. A poll waits for its turn for up to 1 s, and is refused beyond that.

**Cost.** A tenant above that rate gets the updates of its wide listens later. Listens on up to 32 targets of a partition are not counted.

**Tests.** `start_every_wide_listen_once_in_each_round` and `limit_wide_listens_under_default_grant`.
