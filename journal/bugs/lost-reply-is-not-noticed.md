# A gateway waited for a reply that was lost

**Found by** a tester of large clusters, on 12 nodes at 900 latest reads a second.

**Symptoms.** After one link of the grid was cut, 1 to 4 reads hung until the cut or their timeout ended. So did 2 to 6 if a node froze just after a drain had begun.
All other reads went on. Two reads on 12 machines had shown this [earlier](peer-detour-hides-loss.md).

**Cause.** A gateway gives a read its whole timeout, and relies on being told of a loss. Each of these left it untold:

| Path | What was missing |
|---|---|
| The gateway leaves a path of the grid first, and resends directly | The leader still answered through the intermediate node, which reported that loss to the leader alone |
| The grid changes while a message is in flight | The affected nodes were computed from the new grid |
| A direct link fails after the request has arrived | Only the sender of the reply pinged it |
| A notice of a loss takes a link that is cut too | Nobody repeated it |
| An intermediate node drops a large reply for its backlog | It told only the origin |
| The serving node freezes during a long poll, and the gateway sends nothing else | Nobody pinged it |

The tester traced the first and read the second. The others come from reading, and each has a unit test.

**Fix.** `routing/losses.rs` has one rule: the node whose link fails tells both ends of every path that the link has carried. Each link records those paths for 30 s.
The link's own peer is told once a detour to it works, or not at all if the link only stalled and answers again, since TCP has then delivered everything. So a false suspicion
under load causes no more resends than before. A gateway also probes the path to each node that has owed a reply for 500 ms. No message is new, so release 0.6.0 understands the notices.

**Rejected.** A timeout of 2 s for reads, unless chunks arrive, would bound the wait whatever the cause. But a read can wait that long for its leader's memory, and each resend would add to the load.

**Cost,** counted. One insertion into a small map for each hop in transit. One more resend of the requests in flight when a detour starts. For a gateway with long polls, at most two
messages a second to each serving node that gets no others.

**Tests.** In `routing/tests.rs`: `report_loss_on_any_link_to_a_recipient_that_only_waits`, `report_loss_on_the_path_of_an_earlier_grid`, `repeat_a_loss_notice_whose_own_link_is_cut`,
`report_a_reply_that_an_intermediate_node_drops_to_its_recipient` and `answer_forwarded_data_request_when_its_node_freezes_after_receiving_it`.
