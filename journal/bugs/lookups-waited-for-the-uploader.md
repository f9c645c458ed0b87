# Look-ups waited for the uploader's thread, and tests failed with `overloaded`

**Found by.** CI, in `gateway_starts_without_the_directory_of_a_known_archive`. With 32 test threads on 4 busy cores, `receipts_in_a_gap_are_reported_as_pruned` and
`receipts_that_are_being_imported_are_not_reported_as_pruned` each failed in the same way, in five runs of the suite. CI's own failure did not recur, so its cause is inferred.

**Cause.** Three waits of 3 s depended on background work. A denial needs a listing, which took about 20 wake-ups of threads at nice 10, and followed the round's uploads. A proof
by ID read new blocks on the low-priority queue. And a request whose heights an import had just stored waited for a listing that would never name them.

**Fix.** A thread of normal priority makes the listings that requests wait for, and records the heights that they have named. A proof stays on its own queue.

The tests also shared the disk with others, and each block took three fsyncs. They now use tmpfs. Those that expect `internal` or a proof from the archive repeat a request after
`overloaded`, as a client does, and accept no other answer.

**Cost.** One thread per gateway.

**Test.** `upload_that_hangs_delays_no_denial`, seen failing.

**Wrong guess.** The disk alone: one of the failures occurred on tmpfs.
