# A payer reports the rows of an abandoned fork as paid

**Found by.** A model tester of connectors and forks.

**How it showed.** A file was paid through a gateway of a fork that was then abandoned. Its rerun on the continuing chain
reported 100 paid rows, of which that chain had none. A fork needs a third of the stake to be Byzantine.

**Cause.** The journal's final results are never compared with the chain again.

**Fix.** None was attempted, for lack of time. The runbook has payers rename their journal and rerun their batches. On a real
fork, that paid the 100 missing rows, and none of the continuing chain's 40 again.

**Test.** `known_issue_journal_of_a_fork_reports_an_unpaid_row_as_paid`.
