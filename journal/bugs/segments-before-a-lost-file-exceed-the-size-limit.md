# The segments before a lost file did not count against the size limit

- **Found by:** a model tester of the node, in the code.
- **Symptom:** After the loss of a recent segment, the block log could reach twice `max_block_log_bytes`.
- **Cause:** The log starts after the lost file. It kept the earlier files, but summed only its own segments.
- **Fix:** They count, and are pruned first, once no retained snapshot needs their blocks.
- **Cost:** The operator has less time to put the lost file back.
- **Test:** `segments_before_a_lost_file_count_against_the_size_limit_and_are_pruned_first`.
