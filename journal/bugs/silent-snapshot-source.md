# A snapshot download waited 30 s for a paused source

**Found by.** The project's own records. A model tester of stress reproduced it.

**How it showed.** The source was paused after the other peers had replaced their snapshots. The node had a ledger 30.7 s later.

**Cause.** Probes asked for the snapshot heights of the first survey, which were gone. They also became rarer during a long
transfer, and were compared with the source's average speed, which a silence hardly lowers.

**Fix.** A probe starts with an inventory, and goes to any connected peer. A silence of four times the source's mean time per
fragment, and at least 500 ms, starts one. The probed peer takes over once it could have replaced the stored chunks during the
silence, so a short pause does not discard a nearly complete download.

**Cost.** One more round trip per probe.

**Test.** `stopped_source_is_replaced_by_a_snapshot_that_is_newer_than_the_first_catalogs`.

**Wrong guesses.** Postponing a probe until a peer connects sent one at the end of every outage, and an existing test caught the
extra chunk.
