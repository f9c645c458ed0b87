# A restarted npm wallet compared receipts in an asset that it did not know

- **Found by:** a model tester who wrote none of the product: `libraries/npm_reports_placed_hold_as_conflict`.
- **Symptom:** Its own hold was a `conflict`, and a failed payment threw.
- **Cause:** A stored state has only the genesis assets, and the client learned others only from successful transfers.
- **Fix:** Settlement fetches the assets first if it lacks the payment's.
- **Tests:** `pay-on-cluster.js`: "a restarted wallet settles a failed order ...".
