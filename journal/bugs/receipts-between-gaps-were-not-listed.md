# A gateway did not list the receipts between two gaps

**Found by:** a model tester of the terminal, and those of the payer and the connectors.

**How it showed:** A gateway that had loaded two snapshots answered 410, 200 and 410 for payments 1 to 3. Clients recorded one
gap, and never fetched payment 2.

**Cause:** `/v1/stream-range` named only the end of the last missing range.

**Fix:** The answer has `earlier_ranges`. A `from_sequence` parameter was not possible, because deployed gateways refuse unknown
ones. The index is a hash table, so a miss does not say on which side a retained range lies, and bisection cannot find it. The
gateway probes the buckets of 64 sequence numbers in random order until one has a receipt at those heights, and bisects from
there.

That is exact up to sequence number 131,072, which takes 2,048 probes. From there on, the index has one more entry per stream and
block, under the key of a window of 1,024 heights, and the gateway probes the windows of the retained range.

**Cost:** Up to 2,048 index searches per retained range, and one per 1,024 of its blocks. 16 bytes per block for each long stream in
it. Index files have format 2. An upgrade keeps those of format 1, because rebuilding all would read the whole log. One is rebuilt in
the background when a search by window needs it, and that search [reads the buckets meanwhile](stream-range-failed-during-an-index-rebuild.md).

**Test:** `stream_range_lists_the_receipts_between_gaps`, `stream_range_lists_a_short_range_of_a_long_stream` and
`run_of_format_1_serves_look_ups_and_is_rebuilt_for_a_search_by_window`.

**Wrong guesses:** The first fix sampled the buckets of a long stream, and so could omit a short range. We had assumed that an exact
answer needs the extra entry for every stream, and a rebuild of every index at the upgrade.
The second fix searched the windows first, and treated a file of format 1 as damaged. A model tester then got errors from an intact
store of 0.2.0, and stopped a gateway with one request, because the rebuild reached a corrupt receipt. Now the sample comes first, and
such a rebuild keeps the old file: `run_of_format_1_answers_a_search_that_its_buckets_decide` and
`run_of_format_1_answers_although_a_corrupt_receipt_prevents_its_rebuild`.
