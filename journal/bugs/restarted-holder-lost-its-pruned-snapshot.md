# A slow snapshot download started anew when its holders restarted

- **Symptom:** A gateway at 0.5 Mbit/s was downloading the snapshot of height 16, which its holder had pruned meanwhile. The holder restarted,
  and the gateway discarded its chunks for the snapshot of height 64.
- **Cause:** A holder kept a pruned snapshot only through an open descriptor, and offered it to nobody.
- **Fix:** Pruning renames a snapshot that a peer has read in the last 60 s to `HEIGHT.pruned`. A start opens those files again, and catalogs offer
  them while the log has their blocks. So the download also resumes in a later sync, or after a restart of the downloader.
- **Cost:** None. The open descriptors held the same disk space, for at most four snapshots.
- **Rejected:** Keeping the file's name would let any peer hold back the pruning of blocks, which ends at the oldest snapshot. Reusing the stored chunks
  for a newer snapshot saves nothing under load: a chunk has about 16,000 accounts, and one changed account changes its ID.
- **Test:** `download_of_a_pruned_snapshot_continues_after_its_only_holder_restarts`, and `pruned_snapshot_that_a_peer_is_reading_keeps_its_base_across_a_restart`.
