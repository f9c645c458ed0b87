# The contract paid on a proof that freezes the Rust verifier

**Found by.** A model tester of the connectors.

**How it showed.** Both trusted block F, and got another chain's proof of F - 1. Rust froze, and the contract paid 500.00.

**Cause.** To save gas, the contract stored only the hash of its finalized header. Rust also compares that header's parent,
source and elected set. The shared corpus had no case that freezes a client.

**Fix.** The contract stores those values, and uses one comparison for `submitProof` and `submitConflict`. The corpus has
seven freezing cases, and every verifier reports `is_frozen`.

**Cost.** A new deployment. An update rose from 223,000 to 256,000 gas, and a handoff from 407,000 to 433,000. Neither
verifier detects a rival of an older block that the finalized header does not name; the relayer's comparison does.

**Test.** `evm_verdicts_equal_the_test_vectors`. The limits of `evm_gas_stays_within_its_limits` rose with the cost. Each is at
most as far above the measured gas as it was before: 140 to 2,950 gas.
