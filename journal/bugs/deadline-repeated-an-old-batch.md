# Adding a deadline repeated a batch of release 0.3.0

**Symptom.** A batch that 0.3.0 had paid was paid again by a rerun with `--deadline` and a new journal.

**Cause.** Such a run asked gateways only for its keys, and the old receipts have none.

**Options.** Reading the whole history would make every stateless payment depend on the account's age. A warning leaves the double payment.
Only the receipts before the account's first key can be old ones, and that prefix never grows, so the run reads exactly those.

**Cost.** One round trip, and three receipts for an account that started with a key: the first, and the last two of its instruction, which
prove that it has a key. The run does not send the upgrade transaction first, which would cost every new account a fee and two seconds. So it does not wait for an
old payer that is still running, which the upgrade steps exclude.

**Tests.** `deadline_continues_a_batch_of_release_0_3_without_its_journal`, `deadline_reads_three_receipts_of_an_account_that_started_with_a_key`.
