# One failed request ended the check of skipped payments

- **Found by:** a model tester of [that check](skipped-payment-left-invoice-payable.md).
- **Symptom:** One gateway had pruned a skipped payment, and the archive answered one request with 502. With both healthy again, a second payment of that
  invoice released its goods.
- **Cause:** "Pruned" means that no gateway which answered retains a receipt, and the range was stored as examined. The search for refunds had made the same mistake.
- **Fix:** A pruned part stays unexamined unless every gateway has answered. The next such payment requests only those parts.
- **Cost:** While a gateway hangs and the others have pruned a skipped payment, each payment of an invoice from before the skip waits 5 s.
- **Test:** `later_import_and_failed_archive_hide_no_skipped_payment`.
