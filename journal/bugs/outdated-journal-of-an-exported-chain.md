# An outdated journal of the chain before an export counts as complete

**Found by.** A review of the payer, as a known issue with an expected failure.

**How it shows.** A batch that another machine had paid after this journal's last run was paid again on the new chain.

**Cause.** Any journal of an earlier chain ended the check for missing history.

**Fix.** An export keeps no sequence numbers, so nothing can prove that such a journal is complete. The first batch stops with `history_gap`, names the
journal's last receipt, and asks for the journal that has paid last, or for one confirmation that this is it. It stays open on a chain that 0.4.0 has assembled,
whose genesis document equals that of a new chain.

**Rejected.** A confirmation for each batch would never end, so scripts would always pass it. Carrying the counters over would make every stream of the new
chain start above 1, which gateways and consumers do not expect.

**Cost.** One `--accept-history-gap` per journal after an export.

**Test.** `journal_of_the_chain_before_an_export_is_complete_only_after_a_confirmation`.

**npm, C and the relayer.** They keep no journal.
