# The default size limit deleted blocks that the archive lacked

**Found by.** A model's reading of `workers/storage.rs`.

**How it showed.** During an outage of the archive, a gateway's block log passed 64 GiB, and lost its oldest blocks. `replay` then had a gap.

**Cause.** The limit had a default value, so the node could not tell it from the operator's choice. And until the uploader had started, which follows the node's
start, every block counted as archived, also for the age limit.

**Fix.** `storage.max_block_log_bytes` is optional. The default of 64 GiB deletes only uploaded blocks, and `GatewayRole::uploads_blocks` holds all from the start.

**Cost.** A long outage of the archive can now fill the disk, after the alerts `TilburyArchiveBehind` and `TilburyGatewayDiskFilling`.

**Test.** `only_a_configured_size_limit_deletes_blocks_that_the_archive_lacks`, seen failing.
