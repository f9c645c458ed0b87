# An expired node followed a chain that retired keys had signed

**Found by** a model tester of incident procedures.

**How it showed.** Two nodes returned after the trusting period. They refused the true chain, finalized a false one, and the
validator was slashed for voting on it.

**Cause.** `Trust::Stale` accepted any chain that had grown by less than a trusting period's slots, to resume after a halt. The
forger chooses the length, so the limit excluded only the true chain.

**Fix.** `Stale` is gone. An old state continues only from a recent trusted block, or after `node --trust-block`, which stores a
block with the time of its confirmation and lasts one trusting period. A `[sync]` block stops counting once its header proves to
be old. Expiry is computed from the clock at each input, and never stored.

**Cost.** A chain that has halted for 14 days no longer resumes unattended. No node can tell that halt from the forgery.

**Test.** `node_of_a_halted_chain_resumes_only_after_its_operator_has_confirmed_a_block`, which replaces
`node_of_a_halted_chain_resumes_unattended`, and `corrected_clock_ends_the_expiry`.
