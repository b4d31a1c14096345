# A peer's detour hid a loss

- **Symptom:** On 12 machines with faults, two reads waited for their whole timeout of 10 s, and some commits for the 2 s after which a gateway gives up on a reply.
- **Cause:** A node that got a message through a detour suspected the direct link without reporting a loss. Its own timeout then found the link suspected already, and reported none
  either. So a request that it had forwarded on that link was never abandoned. This needs the peer to time out first, which is likely where load has raised the timeouts unevenly.
  It was found by reading the code, and is not proven to be the cause of those two reads. In the next such run, no call failed.
- **Fix:** Such a link still times out, and a closed connection still counts until then. Reporting the loss at once would also resend the large requests that only avoid a congested link.
- **Test:** `report_loss_on_link_that_peer_has_left_first`.
