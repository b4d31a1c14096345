# A name's second address was never tried if its first was silent

**Found by** a tester of deployments: `--store` was one name, and the first of its machines was off.

**Cause.** All addresses shared one timeout, and each attempt began with the first.

**Fix.** Clients, relays and nodes try the next address after 250 ms, and keep the first whole handshake, so a frozen or refusing process hides
nothing either. **Cost.** A slow handshake with such a name may be made twice.

**Test.** `reach_address_after_silent_and_closed_ones`.
