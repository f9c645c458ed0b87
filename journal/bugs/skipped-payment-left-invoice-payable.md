# An invoice that a lost database had released was released again

- **Found by:** a model tester of the terminal.
- **Symptom:** A backup, or a new database with the old `--invoices` file, continued with `--first-sequence`. A second payment of an invoice that a
  skipped payment had paid released its goods again.
- **Cause:** The invoice was [`unknown`](invoice-file-reopened-paid-invoices.md), and the terminal never looked at the payments that it had skipped.
- **Fix:** Before a payment releases an invoice that is older than a skipped range, the consumer fetches and verifies that range
  (`consumer/skipped.rs`). If it has an equal transfer, the payment is parked as `invoice_already_paid`. The result is kept in memory, so no format changes.
- **Cost:** The first such payment of each process, and every payment behind it, waits for that download, and 5 s longer if the gateway that it asks first
  hangs, as a model tester measured. New sales cause none. A list that reuses a
  reference and its price from a skipped payment has that payment parked; `invoice --accept` releases it.
- **Rejected:** Parking every payment of an `unknown` invoice would stop all unpaid rows of the list. Marking the invoice `paid` is wrong if the lost
  database had cancelled it and parked the first payment. Fetching at every start would delay tills that never get such a payment.
- **Second fix:** If no gateway served a skipped payment, the till still released the goods, because an unpaid row has the same input. Parking is right for
  both: it costs an `--accept`, and a second release costs the goods. So the payment is parked as `invoice_possibly_paid`. So it is if skipped or restored
  parked payments with that reference cover the price, because the lost database can have accepted them.
- **Its cost:** A new till on a lane with pruned history would park its whole first list. Only the merchant knows that those rows are new, so `--invoices-unpaid` states it.
- **Limit:** An acceptance of a payment with another reference leaves no trace on the chain.
- **Wrong guess:** "The chain cannot say which rows were settled, because receipts are pruned" ignored that a restore usually follows the loss within hours.
- **Variants:** [A later import](later-import-escaped-skipped-payments.md), and [a failed archive](failed-archive-counted-as-pruned-skip.md).
- **Test:** `invoice_is_released_once_if_a_gateway_retains_its_skipped_payment`, `invoice_that_a_pruned_skipped_payment_can_have_paid_is_not_released`.
