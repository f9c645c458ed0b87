# A stall at a handoff blocked all old proofs

**Found by:** a model tester of the whole system.

**How it showed:** A term's root became final through the link above it, and the chain stalled. Every older payment got
`not_final`.

**Cause:** The prover required the certified header in the history, which holds only final headers.

**Fix:** It checks the path against that header's `history_root`.

**Cost:** About 20 hashes per proof.

**Test:** `old_payment_is_provable_while_the_certified_header_is_not_stored`.
