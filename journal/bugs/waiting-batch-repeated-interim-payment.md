# A batch that waited for funds or signatures repeated a single payment

**Found by.** A model tester of the clients. Version 0.2.0 has it too.

**How it showed.** A payroll stopped with `insufficient_funds`, or was built with `--unsigned`. One urgent row was then paid with
`transfer --to`. The rerun, or the first `transaction submit`, paid it again with exit code 0.

**Cause.** Only a signed attempt dated a batch's start, so every payment before the first signature counted as last month's.

**Fix.** An offline file already has the sequence number of its build. A run that ends without a signature stores one too, as an expired
attempt of zero that matches no row, which needs no new format. A later payment then stops an equal row, and one without a name also a row
that it matches.

**Cost.** Two files with an equal transfer that are built before either is submitted need `--allow-repeat`.

**Rejected fixes.** Treating such rows like failed ones refuses the usual signing session: two departments' payrolls share amounts and
references, and two deposits their mint.

**Test.** `payer/model/interim_payments.rs`.

**A model tester of the fix found more.** A paid file that was extended and then refused got no marker. A foreign receipt counted as a payment
without a name, which refused two departments' payrolls on two machines, so it had to equal the row. And a marker made its batch the latest,
which ended the resumption of an interrupted single payment. The same file tests each.

**That exemption lost money, and was undone.** The next tester paid a waiting row singly from another journal, without its reference, and the batch
paid it again: `waiting_batch_repeats_no_payment_of_another_journal`. The false refusal is [open again](waiting-batch-refuses-unrelated-payments.md).
