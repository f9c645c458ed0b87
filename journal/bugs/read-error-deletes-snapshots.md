# A read error at start deleted intact snapshots

**Found by.** A model tester of stress and disk faults.

**How it showed.** For 2 s, reads under `snapshots/` failed with EIO while all five nodes restarted. Each deleted both of its
snapshots. The first blocks were pruned, so no node had a state afterwards.

**Cause.** `load_base_state` removed a snapshot after any error. The ledger's decoder turns every error of its reader into one
string, so the caller could not tell EIO from a checksum mismatch. The same code removed a snapshot whose block the log lacked, so
losing `blocks/` also destroyed the last copy of the state.

**Fix.** `SnapshotReader` keeps the storage error of a failed read. Only a checksum failure or a mismatch with the block removes a
snapshot. An I/O error or an unknown format version stops the node, and a snapshot without its block is skipped. Pruning now
counts only the snapshots at or below the log's last block: otherwise two skipped snapshots would have displaced every usable one.

**Cost.** A node with a lasting read error exits, where it used to download a snapshot. Its operator must move the file away.

**Test.** `unreadable_snapshot_stops_the_node_and_is_kept`, `snapshots_are_kept_while_their_blocks_are_missing` and
`snapshots_above_the_block_log_stay_and_replace_no_other`.
