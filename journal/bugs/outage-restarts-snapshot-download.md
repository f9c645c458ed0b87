# An outage of 35 s restarted a snapshot download from byte 0

**Found by.** A model tester of stress.

**How it showed.** A node that was cut off at 65% discarded 11.5 MB, and downloaded the same snapshot from the same peer.

**Cause.** After 30 s of silence the sync gave up the source, and discarded the file with it.

**Fix.** The sync still ends, but the chunks stay until another download begins or a block becomes final. The next survey prefers
that snapshot, and waits up to 4 s for its peer, because peers return one by one. Only the same peer may continue it: the last
chunks are not verified yet, and another peer would be blamed for them.

**Cost.** Up to 4 s if the source never returns.

**Test.** `snapshot_resumes_in_a_later_sync_although_another_peer_returns_first`.
