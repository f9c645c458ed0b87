# An archive replaced its block log with a peer's snapshot

**Found by.** Model testers of storage and of the operator's tools.

**How it showed.** An archive without `allocations_file` was restarted after its operator had deleted a damaged history span, as
the manual allows. It downloaded a snapshot, and served 0 of its 203 blocks.

**Cause.** There were three. The node skipped its own intact snapshots because the history lacked their headers. The survey
derived "this archive holds blocks" from the ledger height, which a node without a ledger lacks. And the log itself accepted any
reset.

**Fix.** A snapshot contains its parent header, the history tree's peaks, and the set and root of its term, which is all that
archiving needs to continue. So the node loads it, stores those, and refills older headers from its block log. The survey limits
an archive to snapshots within its log, and `BlockLog::reset` refuses on an archive that holds a block.

**Cost.** An archive that has lost all snapshots and cannot replay from genesis waits, and logs why, unless a peer has a snapshot
within its log.

**Test.** `archive_restores_its_headers_and_terms_without_a_peer`, `archive_without_snapshots_keeps_its_blocks`,
`archive_without_a_ledger_takes_only_a_snapshot_within_its_log` and `archive_is_reset_only_while_it_is_empty`.

**Wrong guesses.** The first test asked the isolated archive for its headers over HTTP, and timed out. The headers were there: a
gateway that is not caught up refuses that request.
