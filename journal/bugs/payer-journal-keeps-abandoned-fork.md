# A payer reported the rows of an abandoned fork as paid

**Found by.** A model tester of connectors and forks. The two double payments were found while fixing it.

**How it showed.** A file was paid through a gateway of a fork that was then abandoned. Its rerun on the continuing chain
reported 100 paid rows, of which that chain had none. In the payer's model, such a journal also paid twice: a batch whose receipts had
the sequence numbers of stored ones, and a row that had expired only on the abandoned fork. A fork needs a third of the stake to be Byzantine.

**Cause.** The journal's final results were never compared with the chain again.

**Fix.** `payer/forks.rs`. Before a run stores anything, it proves the journal's last receipt and those of its batch again. It also
looks for a receipt of an attempt that is recorded as expired. At a difference it stops and changes nothing, because it cannot know which
fork continues. The error names the runbook's step: rename the journal, and rerun.

**Cost.** One more request per run. A rerun downloads its batch's receipts, and that of a paid batch waits for an unreachable gateway
before it answers from the journal, with a warning. If the last receipt is pruned, a hung spare gateway delays that run by 5 s.

**Pruned receipts.** The first fix compared only the account's counter for those, and claimed that nothing else remained. But gateways keep every
header. So the journal stores the hash of each block with a receipt, and a run proves the block of the last pruned one, at the cost of one request. A receipt that
only 0.4.0 has stored is compared by its block's time. Test: `journal_of_an_abandoned_fork_is_refused_after_the_receipts_are_pruned`.

**Rejected fixes.** Comparing only the last receipt misses a journal that an earlier version has continued on the other fork. Rolling
the journal back would follow whichever fork the gateway is on.

**Test.** `journal_of_an_abandoned_fork_stops_the_run_until_it_is_renamed`, and `payer/model/forks.rs`.

**A model tester of the fix found more.** A frozen client counted as an unreachable gateway, so the rerun still reported the rows as paid:
`frozen_payer_reports_no_row_as_paid`. The next tester found that a dry run lacked this check. It now has it.
