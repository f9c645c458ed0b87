# After an export, a webhook's receiver dropped new payments as repeats

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A terminal moved to an exported chain, and kept its webhook URL. The new chain's first payment had `webhook-id: 1`, on which
  the receiver had already acted.
- **Cause:** The ID is the sequence number, which starts at 1 on each chain. The manual asked for a URL per lane, but not per chain.
- **Fix:** The manual and the procedure of an export now require a new URL and secret, or a receiver that compares the body's `id`, which
  includes the chain.
- **Rejected:** A chain ID in the header would break the receivers of 0.2.0, which read it as a number, and repeat a delivery in flight at the upgrade.
- **Test:** None, because no code changed.
