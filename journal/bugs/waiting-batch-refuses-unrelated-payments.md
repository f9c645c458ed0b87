# A batch that once waited is refused for unrelated payments

**Since protocol version 4.** The journal stores the rows of a refused run, which separates the second pair: `old_refusal_stops_a_restored_row_but_no_new_one`. The first is a stated limit: `waiting_batch_repeats_no_later_payment_of_any_name_or_machine`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** Model testers of the payer. Version 0.2.0 pays these batches, and also [the repetitions](waiting-batch-repeated-interim-payment.md).

**How it shows.** A batch was refused for funds, or built with `--unsigned`. It then needs `--allow-repeat` in two cases in which no row is paid:
another machine pays another recipient the same amount and reference, or a row that is appended later resembles a single payment since that refusal.

**Cause.** A receipt does not name its batch, and a start marker does not list the rows that were waiting.

**Why the payer cannot tell.** Each case has a second history with the same file, journal and receipts, in which the row must not be paid.

| the row is due | the row is already paid | test of the second |
|---|---|---|
| Another machine pays another department's employee 100 for `salary`. | Another machine pays the waiting row's 100 for `salary` to its employee's new address. | `waiting_batch_repeats_no_payment_of_another_journal` |
| A file is refused, and then paid. A rent is paid singly. The next rent is appended. | A file with the rent is refused, and paid without it to fit the balance. The rent is paid singly. The row is restored. | `restored_row_repeats_no_single_payment_since_its_refusal` |

The first pair differs only in the other batch's name, which a salt hides. The second differs only in the rows of the refused run. Storing those
needs a new journal format, and would not help the markers that exist. So the payer refuses both, and sends nothing. Its error names the other
transaction, and `--allow-repeat`, which keeps the batch's name and therefore repeats none of its paid rows.

**Rejected fixes.** Exempting foreign receipts was built, paid a row twice, and was undone. Exempting only those to other recipients pays the first
pair's second history. Dropping the marker once the batch has paid does so for the second pair.

**Tests.** `known_issue_payroll_of_another_machine_stops_a_waiting_batch`, `known_issue_old_refusal_stops_an_appended_row`.
