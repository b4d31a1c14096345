# At the connection limit, a rolling restart ended healthy leases

**Found by** a tester of the clients. With more clients than their tenant's share of connections, 2 of 20 holders lost their holds, and
printed nothing. A refused client also got `unavailable`, not `overloaded`.

**Cause.** Waiting clients took the connections that a restart had freed, and a lease had no other way to the authority.

**Fix.** While its heartbeat connections are refused, a client renews over a `Renewal` connection, which has its own pool and lasts at most
2 s. A reserve or a priority for lasting connections would not do: each restart admits more holders, until they fill that too. A lease that goes
stale logs a warning with the cause.

**Cost.** One handshake per renewal at the limit, and a sixteenth of a node's descriptors.

**Test.** `renew_lease_after_other_clients_take_all_connections`.
