# The recovery of a restored database gave up its open gap

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** After the `--first-sequence` that the error named, a missing payment of 900 USD was never paid or listed.
- **Cause:** The marker held only counts, so the recovery marked every gap as skipped.
- **Fix:** The marker lists the open gaps, and the recovery keeps them. The list counts only in the directory in which it was
  written: the original of a copied marker can have filled those gaps. Otherwise the error says how many payments it gives up.
  `payments` lists skipped ranges.
- **Cost:** A longer marker, which is replaced atomically when its length changes.
- **Test:** `consumer::model::nothing_is_processed_twice_or_skipped_silently`, which fails without `MarkedGap` and without
  `CopiedMarker`.
