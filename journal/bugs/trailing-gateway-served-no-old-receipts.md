# A gateway that trailed by 5 s served none of its old receipts

- **Found by:** a model tester who wrote none of the product; repro/open/consumers, `trailing_archive_gateway_never_fills_gap`.
- **Symptom:** A gap stayed open, and `statement` said `pruned`, although a listed gateway retained the receipts.
- **Cause:** Each request asked for a proof to the client's newest block, which that gateway lacked.
- **Fix:** After `not_final`, the client asks again without an anchor, and verifies the gateway's own finality proof. The report suggested
  retrying with the same anchor, which works only for a lag below the retry timeout.
- **Cost:** A signature check for each such page, after the gateway's wait of 2 s.
- **Test:** `trailing_gateway_serves_the_receipts_that_it_retains`, which got `Pruned` before.
