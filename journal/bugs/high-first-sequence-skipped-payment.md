# A `--first-sequence` that was too high skipped a new payment

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** The gateway was down at the start, the missing payment arrived meanwhile, and it was never paid out.
- **Cause:** Any counter that had reached N - 1 confirmed the flag, however late.
- **Fix:** The subscription starts at N - 1. That receipt is not applied, and must precede the start.
- **Cost:** If every gateway has pruned that receipt, its existence suffices. A restart with the same wrong flag is a new
  statement, and is believed.
- **Test:** `consumer::model::nothing_is_processed_twice_or_skipped_silently`, which fails without `SkippedPayment`.
- **Wrong guess:** The model's first scenario passed without the guard: its audit was of the payment's own block, whose state does
  not count it yet.
