# Clients stayed on a relay whose connections to the nodes opened and stayed silent

**Found by** a tester of the Rust client, with a tunnel that accepted and forwarded nothing. Calls timed out, and a leader lost its role.

**Cause.** The relay's handshake had no timeout, so it never told its clients that it was cut off.

**Fix.** An attempt that has taken 2 s counts as failed for the clients. It goes on for 20 s, so that a busy node can finish it. No cost.

**Test.** `leave_relay_whose_connections_open_and_stay_silent`.
