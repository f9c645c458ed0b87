# A waiting file repeated a single payment that had a name

**Since protocol version 4.** The comparison has no exemption, so both open repetitions are refused, and so is a second waiting batch that matches the first: `waiting_file_repeats_no_row_of_another_named_file`, `offline_file_repeats_no_payment_since_its_build_on_any_machine`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model reviewer of the payer, and then shown on a cluster.

**How it showed.** A file was refused for funds. One row was paid with `transfer --to ... --batch urgent`, without its reference. The rerun paid
it again, with exit code 0. After the same payment without `--batch`, the rerun was refused.

**Cause.** [The comparison for waiting batches](waiting-batch-repeated-interim-payment.md) exempted every named batch, because files often wait together.

**Fix.** Beside a file, a named batch of one payment counts like one without a name.

**Cost.** Such a payment to anyone, with the amount and reference of a waiting row, makes the file need `--allow-repeat`. So does the second of
two waiting files of one row each, such as two months' rent, which a model tester showed. We kept that refusal, because the repeated payment was worse.
It is still open: `known_issue_second_waiting_file_of_one_row_is_refused`.

**Rejected fixes.** Dropping the exemption would refuse a script that pays equal amounts under one idempotency key each, after any refusal for funds.
So between two named files, or two named single payments, only equal rows count.

**Test.** `waiting_file_repeats_no_named_single_payment`, `waiting_file_is_paid_after_another_named_file_with_its_recipients_and_amounts`.

**A model tester of the fix found more.** A file was first recognized by having several rows, so the advice to remove a row made its last one a
single payment. The command now says what its input is: `one_waiting_row_is_compared_with_a_named_single_payment_only_in_a_file`. An offline
file does not record that, so `transaction submit` treats one row with a `--batch` as a single payment.

**Still open.** A waiting file whose rows a second file has paid with other references:
`known_issue_waiting_file_repeats_another_named_file`. The second file is the same input as a bonus of one month's wages, after which the wages are due.
The offline row is `known_issue_offline_file_of_one_row_repeats_a_named_payment`. Marking it needs a new file format, and treating every
offline row as a file's would refuse single payments that are signed together.
