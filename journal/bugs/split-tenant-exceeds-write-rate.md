# A split tenant exceeded its write rate

- **Found by:** a reading of the manual
- **Symptom:** A tenant with tables on two leaders wrote at twice its rate. At the rate, a transaction on both leaders could
  also starve: one leader charged for its part at each attempt, and the other refused.
- **Cause:** Each leader allowed the whole rate, and checked its own parts.
- **Fix:** A write is charged once, by its leader or, with several parts, by its coordinator. Nodes send their charges to all others
  after 100 ms, or at once if one write takes the whole burst. A receiver accepts no more of a sender's charges than that sender's
  own debt, so late or repeated messages cannot block the tenant. A lost message leaves its writes uncounted on one node.
- **Rejected:** a fixed share for each leader, which takes the rate from a tenant that writes through one. Asking one node before each write,
  which adds a round trip and a dependency.
- **Cost:** about 10 messages a second from a node to each other one, while it admits writes of a tenant with a rate.
- **Tests:** `enforce_one_write_rate_on_all_leaders_of_a_tenant`, `share_one_write_rate_among_steady_writers_on_two_leaders`,
  `share_one_write_rate_among_nodes` and `add_no_debt_for_old_charges_that_arrive_together`.
