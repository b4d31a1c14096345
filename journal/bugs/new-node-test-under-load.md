# The test of an idle client's topology failed on a loaded machine

- **Found by:** CI
- **Symptom:** `learn_of_new_node_without_call` killed the first node while its client knew no other.
- **Cause:** By reading: the test waited until the new node had two client connections. Its own previous status query can be the second.
- **Fix:** It waits for the client's own socket to the new node.
- **Review:** The final assertion is unchanged. Without the idle client's periodic refresh, the new wait times out.
