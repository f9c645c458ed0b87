# A copy without its journal lacked a payout that it listed

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** After a kill before the last page write of a commit, a copy of the one file listed a payment as paid, and had no
  partner balance.
- **Cause:** The start compared the counter with the payments, and not with the application's tables.
- **Fix:** A stored checksum follows the number of payment records, and the sum of the balances or the number of ended invoices
  and acceptances.
- **Cost:** One small update for each payment, and a scan of those tables at the start.
- **Test:** `bridge_refuses_balances_that_lack_a_payout`. The till model,
  `each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once`, which fails without `Checksum`.
- **Wrong guess:** The first checksum covered only the application's tables. The model, which tears a commit at every page, found
  at seed 0 that the payment can be written before both. So it counts the records too.
