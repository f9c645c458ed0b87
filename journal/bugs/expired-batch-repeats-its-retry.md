# An expired batch repeats its retry after the journal is lost

**Since protocol version 4.** [Idempotency keys](../payment-keys.md) do not change this argument, so it is a stated limit: `batch_without_a_receipt_or_journal_is_a_new_order`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** The payer's model.

**How it shows.** Every transfer of `january` expires. `--batch retry` pays the rows, the journal is lost, and `january` runs again and
pays them too.

**Cause.** An expired transaction leaves nothing on the chain, so only the journal knew that `january` had run.

**Why no comparison fixes it.** Take a second history, in which the batch that paid was December's, and `january` is new and runs on a new
machine. The key, the file, the name, the empty journal and the receipts are the same in both. A new name is the documented statement that
the rows are new, so the payer must pay in the second history, and therefore pays in the first.

| attempt | result |
|---|---|
| Stop any new batch at an equal receipt that the journal did not send | Built. It stops this case, and with it every equal payment under a new `--batch` from a second machine or a fresh container. Such scripts would always pass `--allow-repeat`, which disables the other comparisons too. |
| Give the retry the first batch's salt, or one without a name | Not built. The retry's own rerun, by 0.2.0 or at the same moment, would then pay twice. |
| Have the retry send a failing transfer with the first batch's salt | Not built. It spends a fee on a payment that nobody ordered, and needs the journal at the retry. |

**Test.** `known_issue_batch_without_a_receipt_or_journal_repeats_its_retry`, and for the second history
`equal_payroll_of_the_next_month_is_paid_without_the_journal`.

**Wrong guesses.** We expected the model to reject the first attempt. It passed 300 seeds: before its last month it reruns every batch,
which now attributes the recent foreign receipts. Hence the second test.
