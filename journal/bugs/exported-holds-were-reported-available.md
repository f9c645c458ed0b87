# `balance` reported the held funds of an exported state as available

- **Found by:** a model tester who wrote none of the product; repro/open/runbook, `exported_holds_are_reported_as_available`.
- **Symptom:** On a new chain from an export, 90,000 held USD were shown as available and verified, until the holder's first receipt.
- **Cause:** The client skipped the proof of held amounts if the outgoing counter was 0. An export keeps holds, and resets counters.
- **Fix:** The shortcut is gone.
- **Cost:** Two more requests for an account that has sent nothing.
- **Test:** `balance_has_the_held_amounts_of_an_account_without_receipts`, which got none before.
