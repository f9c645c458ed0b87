# An ancestry proof failed for a block that was about to be final

**Found by.** An intermittent `not_final` in a test of `statement`.

**Cause.** The route waited for `anchor_height`, but refused a `height` above the tip at once. A client can know a block from another gateway a moment earlier.

**Fix.** It waits for up to 2 s, as the other proofs do. Gateways and edges share the handler.

**Cost.** A height that is not final is refused 2 s later.

**Test.** `ancestry_proof_waits_for_its_block`, seen failing.
