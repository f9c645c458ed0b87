# A copy of a running node's block log did not open

- **Found by:** a model tester of storage, once, and again by that tester's fault campaign.
- **Symptom:** A validator that was restored from `cp -r` of its running data exited with "cannot open blocks/N.log".
- **Cause:** The copy had a segment below a missing one, as when the node prunes both between their turns in `cp`. Opening required
  every number from the lowest file on.
- **Fix:** The log starts after the newest lost segment or index, and the node logs its name. It deletes no earlier file, so an
  operator can still put the lost one back. An archive still stops, as does a node whose highest final block is lost,
  or whose snapshots all precede the lost file.
- **Cost:** None.
- **Test:** `log_starts_after_a_lost_file_and_deletes_no_earlier_one`, `lost_block_index_above_every_snapshot_stops_the_node`.
- **Wrong guess:** The first fix also continued without a usable snapshot. A model tester of the node showed that a gateway then
  replaced its intact blocks with a peer's next snapshot, and that a validator waited for one without end.
