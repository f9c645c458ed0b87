# Receipts beside a gap were pruned without a copy

**Found by.** The README listed it as `incomplete_segment`.

**How it showed.** A gateway that had skipped block 1 answered `not_found` for a payment of block 2, once that was older than the retention period.

**Cause.** The archive takes only whole segments, and the uploader retained only those.

**Fix.** The uploader holds all pruning at such a range. Once the range is due for deletion, it verifies its receipts, copies them to `receipts/N.unarchived`, which is never
pruned, and releases the log. With `max_receipt_bytes` it copies nothing, and the log keeps the range until that limit deletes it. No client has this code.

**Cost.** Up to 63 blocks per side of a gap stay on the gateway's disk, and each look-up reads one more store. Their signed blocks are still pruned.

**Test.** `receipts_of_incomplete_segments_outlast_the_pruning_of_later_ones` and `only_a_configured_size_limit_deletes_an_incomplete_segment`, both seen failing.

**Rejected options.** Partial segments in the archive would survive a lost disk, but their objects would depend on the uploader, and no longer on the chain alone. A copy at once
would keep the ends of every gap that an import fills a minute later. A copy under a size limit would grow with each file that the limit deletes during an outage.
