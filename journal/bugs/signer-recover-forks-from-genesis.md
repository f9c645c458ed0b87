# `signer recover` restarted the chain from genesis during a snapshot download

**Found by** a model tester of the operator's tools.

**How it showed.** Three of four validators lost their disks. While the snapshot came over a 1 Mbit/s link they said `fenced`, so
their operators ran `signer recover`. It succeeded at height 0, and they finalized a second chain.

**Cause.** A node was caught up once a quorum of its own set claimed no higher block. Its set was that of genesis, and the wiped
nodes were that quorum: the evidence confirmed itself. The sync had already verified a far higher block, but nothing carried that
to consensus.

**Fix.** `SyncEvidence` passes the highest verified height to consensus, and a node that is more than 3 below it is not caught up.
`engine/recovery.rs` refuses on any verified higher block, and on any claim of a later block or round that stays unproven, even if
its peer has left. `--final-block` overrides claims, never proofs.

**Cost.** One lying peer now makes the plain command fail, and the operator must look up the last final block.

**Test.** `final_block_overrides_no_verified_evidence`, `unproven_claim_prevents_a_recovery_also_after_it_has_ended` and
`liars_change_no_watermark_and_cannot_prevent_a_recovery_with_the_final_block`.

**Wrong guesses and rejected options.** The first override took effect at the first quorum of answers. A scripted test showed an
honest, connected seat listed as silent, so its signatures would have been missed. The override now waits 3 s. Counting any higher
proof against being caught up was rejected: a Byzantine seat can hold the only proof of the next block and withhold its body,
which would stop every starting node.
