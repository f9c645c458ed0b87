# No hold could be captured during an outage of the archive

- **Found by:** a model tester who wrote none of the product; repro/open/gateways, `archive_outage_blocks_captures`.
- **Symptom:** With S3 down, every capture failed, and the hold expired unpaid.
- **Cause:** The client asked for the end receipt first, and a gateway searches its archive for an unknown ID.
- **Fix:** A hold that the state shows as open needs no receipt.
- **Cost:** None.
- **Test:** `open_hold_needs_no_archive`, which failed with the archive's error before.
