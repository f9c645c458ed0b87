# A snapshot sync deleted the blocks that the archive lacked

**Found by.** A model tester: `snapshot_sync_deletes_unarchived_blocks`.

**How it showed.** A gateway kept its blocks during an outage of its archive, stopped for longer than validators keep theirs, and loaded a snapshot. `replay` of that period then failed for good.

**Cause.** Pruning respected `first_unarchived_height`, and the reset of the log did not.

**Fix.** Before the reset, the node links the log into `blocks/N.unarchived`. The uploader opens that as a log, uploads and checks its complete segments, and deletes it.

**Cost.** The old log occupies the disk until then. The up to 63 blocks after its last complete segment are still lost, unless another uploader has them; their receipts are kept.
That is `known_issue_snapshot_loses_the_blocks_of_an_incomplete_segment`.

**Tests.** The two `*_keeps_the_blocks_that_its_archive_lacks`. The first fix missed the reset of a node that starts without a usable snapshot, which a second model tester found.

**Rejected.** Delaying the sync until the upload: payments would wait for the archive.
