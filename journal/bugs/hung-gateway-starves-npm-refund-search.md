# A hung spare gateway starved the npm till's search for refunds

- **Found by:** a model tester who wrote none of the product: `libraries/paused_spare_gateway_starves_npm_refund_search`.
- **Symptom:** With one outgoing transfer per second, every acceptance failed, and a refund was unlisted after a minute.
- **Cause:** Each audit added a short range, each short page moved the search to the next gateway, and that one took 5 s to fail. An acceptance also waited for
  ranges that audits counted after its own.
- **Fix:** The search joins short adjacent ranges and asks a failed gateway last. An acceptance needs only the receipts that its first sufficient audit counts.
- **Tests:** `till-faults.test.js`: "a hung spare gateway blocks no acceptance ...".
