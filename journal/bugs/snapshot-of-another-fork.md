# A node replaced its final blocks with the snapshot of another fork

**Found by.** A model tester of incidents.

**How it showed.** After a fork, the honest validator and the gateway of the shorter side loaded the other side's snapshot and
reset their logs. No node could export the block with a proven payment.

**Cause.** The offer check followed handoffs from the node's own validator set. In a fork one set signs both sides, so that shows
nothing about ancestry.

**Fix.** Before it stores anything of the offered chain, the node requests its own last header with a Merkle path to the
snapshot's block, and compares the hash. With a trusted block it does so from its own block to that one, and from there to the
snapshot. It repeats the check after the download if consensus has finalized a block meanwhile. The existing request for headers
carries such a path, so the wire format is unchanged. The check follows the verification of the offer: a forged offer would
otherwise make honest peers' paths look invalid.

**Cost.** One round trip per snapshot download. A node whose last block is older than the headers that validators keep can get no
proof, and relies on its trusted block alone.

**Test.** The four tests of forks in `crates/tilbury-sync/tests/sync/own_blocks.rs`.
