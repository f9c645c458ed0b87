# In a halt, the relayer did not pay the last two final blocks

**Found by.** A model tester of the connectors.

**How it showed.** A payment that was final just before the loss of the quorum was unpaid after 45 s.

**Cause.** The relayer always proved the block two below the head, whose recorded attestation has more signers and costs less
gas.

**Fix.** It proves the head itself once that is eight slots old.

**Cost.** About 77,000 more gas for that one transaction.

**Test.** `evm_relayer_pays_the_last_final_block_of_a_halted_chain`.
