# A gateway routed to a killed or removed node for good

**Found by** a tester who recorded clients' requests under faults. On ten nodes, 10 s after one `kill -9` or `node remove`, a quarter or
more of the clients could not commit.

**Cause.** A gateway used a partition's cached leader while that node counted as reachable. Only the replicas' failure detector judged
that, and it forgets a node that shares no group with the gateway. Each failed dial then answered the forwarded requests before their
probe was due, so nothing replaced the route.

**Fix.** `routing/` pings every link that is in use, and suspects it until a pong arrives, also after its node is removed. The control
plane had the same mistake: it ignored lost connections, and waited 2 s for each request. Both planes now use the same routes.

**Cost.** Ten pings a second on each link in use, which share the packets of other messages.

**Tests.** `commit_through_every_gateway_after_leader_is_killed`, `keep_silent_node_unreachable_after_its_removal` and
`answer_forwarded_control_request_when_its_link_closes`.
