# Nodes without CPU ended the leases of healthy clients

- **Found by:** a review of the known issues
- **Symptom:** Three nodes were each stopped for 3 to 7 s and continued for 2 to 200 ms, repeatedly for 150 s. In 14 of 16 runs, healthy leases
  were fenced, nearly always all eight. Stops of about 2 s or less, and the lowest priority on one busy core, ended none.
- **Cause:** A time slice was long enough to commit a batch, and too short for a client to connect again. Each batch added 2 s of the
  pause to the silence clock, and grace periods protect a lease for only 5 s.
- **Fix:** A leader counts no silence from before the end of its node's latest pause of over 1 s. In 16 such runs no healthy lease ended, and
  a killed owner's did. The time is in the log entry, so no format changes.
- **Cost:** Such pauses also delay the release of a silent owner's holds.
- **Test:** `count_no_silence_while_nodes_get_no_cpu`.
