# After an export, a paid order is reported as unpaid

**Found by.** Model testers who wrote none of the product: `repro/open/` runbook/exported_chain_reports_paid_order_as_unpaid and
exported_chain_cancels_paid_batch_as_unpaid.

**How it shows.** With the old journal in place, a retry said "was not paid", and `batch cancel` counted 0 rows.

**Cause.** A deadline skipped the former journals, and the count never read them.

**Fix.** Both read the batch's own name in those journals.

**Cost.** None.

**Test.** `run_with_a_deadline_reads_the_journal_of_the_former_chain`,
`name_that_the_chain_before_an_export_has_executed_does_not_execute_again`.
