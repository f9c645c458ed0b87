# A catch-up never passed its first page at 64 kbit/s

- **Found by:** a model tester of clients.
- **Symptom:** Four runs of `light sync` ended at height 0 with "no answer within 5s".
- **Cause:** The call ended before its timeout could double.
- **Fix:** An attempt that times out while bytes arrive does not end the call, up to four times for each gateway.
- **Cost:** As for [pages of receipts](receipt-pages-timed-out.md).
- **Test:** `page_shrinks_until_the_link_carries_it`, which needs the same attempts.
