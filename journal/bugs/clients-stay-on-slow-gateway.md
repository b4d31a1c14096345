# Clients stayed on a gateway whose links to its peers were slow

- **Found by:** the simulator, with `--profile single-fault --fault slow-network`
- **Symptom:** A client with a timeout of 300 ms committed nothing for 11 s. With a longer one, each commit took seconds.
- **Cause:** A client left a gateway only while a check of its service had been pending for 1 s, and returned as soon as one succeeded,
  however late.
- **Fix:** After a check that takes 250 ms, the client checks its other gateways. New calls avoid the node while another is four times as
  fast. Pending calls stay, so load that slows every node repeats no request.
- **Cost:** A client checks a slow gateway every 1 to 2 s.
- **Test:** `routing::leave_gateway_whose_links_to_its_peers_are_slow`, and `commit_while_all_links_of_one_node_are_slow` in `jovial-sim`.
