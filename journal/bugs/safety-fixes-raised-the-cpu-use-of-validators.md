# Safety fixes raised the CPU use of validators

- **Found by:** the project's `reference` scenario on one machine.
- **Symptom:** A validator used 0.21 to 0.23 cores instead of 0.19 to 0.21, and the p99 rose from about 2,000 ms to 2,056, 2,440 and 3,786.
- **Cause:** Profiles of both versions, running side by side on the same cores, show two differences. Neither is confirmed as the cause
  of the p99.
  - Each write of the [copies in `signer/`](certified-block-is-lost-with-two-logs.md) started a thread, and copied its block twice in memory.
  - The check for stalled connections read `TCP_INFO` of three sockets per peer every 100 ms. With 45 nearly idle seats, the network
    thread used a quarter more CPU time (one run).
- **Fix:** One thread writes the copies, straight from the batches. It writes a block before the record that names it: with concurrent
  writes, a power loss could keep only the certificate. A socket whose data is acknowledged is not inspected until its next write.

  | 9 validators, 3,000 transfers/s, three runs | 0.2.0 | before | after |
  |---|--:|--:|--:|
  | CPU samples of the storage threads | 572, 748, 430 | 1,557, 1,626, 1,208 | 1,071, 1,372, 923 |
  | kB that a validator writes per block | 420 to 456 | 801 to 978 | 825 to 863 |

- **Cost:** A block and a record that are queued together take two fsyncs in turn. The second copy's bytes remain.
- **Test:** `state_record_is_written_only_after_its_block`, and `replaces_a_session_whose_connection_drops_packets`, which now starts
  from a socket that is no longer inspected.
- **Wrong guesses:** The second write's latency, and the truncation of its file, were the first suspects. In a model of 60 writers on
  that disk, the copy added 2 ms at p50 and 2 to 5 ms at p99, with or without truncation.
- **Rejected:** A copy without an fsync does not survive a power loss. A hard link to the segment shares its corruption, which is the
  usual reason to delete a log.
