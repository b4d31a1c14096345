# A leader whose links became slow stopped all commits

**Found by** a tester of the commit path. With one node 0.8 s from the others, it kept the authority, no lease was renewed, and
status said `healthy`.

**Cause.** Only silence made a peer suspect, and a steady delay is not silence.

**Fix.** Each follower reports the round trip in which a majority answers it. A leader steps down if a quorum of followers is
faster by half and 250 ms, and hands nothing to a slower node. An absolute threshold was rejected, since it would replace leaders
forever where all links are slow. So was a transfer, which times out on such links.

**Cost.** None on a healthy network. A zone over 250 ms further away than the others gets no leaderships.

**Tests.** `replace_leader_whose_links_become_slow_until_they_recover` and `keep_leader_when_all_links_become_slow`.
