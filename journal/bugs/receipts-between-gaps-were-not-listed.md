# A gateway did not list the receipts between two gaps

**Found by:** a model tester of the terminal, and those of the payer and the connectors.

**How it showed:** A gateway that had loaded two snapshots answered 410, 200 and 410 for payments 1 to 3. Clients recorded one
gap, and never fetched payment 2.

**Cause:** `/v1/stream-range` named only the end of the last missing range.

**Fix:** The answer has `earlier_ranges`. A `from_sequence` parameter was not possible, because deployed gateways refuse unknown
ones. The index is a hash table, so a miss does not say on which side a retained range lies, and bisection cannot find it. The
gateway probes the buckets of 64 sequence numbers in random order until one has a receipt at those heights, and bisects from
there.

**Cost:** Up to 2,048 index searches per retained range. Above sequence number 131,072 that is a sample, so one answer can omit a
short range; each answer draws a new sample. An exact answer needs an index entry per stream and block, and a rebuild of every
existing index.

**Test:** `stream_range_lists_the_receipts_between_gaps`, and `known_issue_stream_range_lists_a_short_range_of_a_long_stream`.
