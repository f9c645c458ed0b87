# Two lost logs with intact signer files halted the chain

**Found by** a model tester of consensus.

**How it showed.** Only two of four validators had the last certificate, and both followed "Full or failing disk". Nobody was
fenced, and no block became final.

**Cause.** Their watermarks were in round r + 1, the certificate of r was gone, and they could not sign in r again. A restarted
node also dropped stored blocks that none of its own quorums named.

**Fix.** The state record is also written to `signer/`, in two files in turn, before the watermark. Restarted nodes keep and serve
all stored blocks.

**Cost.** A further fsync for each state record. It runs concurrently with the log's, so a vote still waits for two in sequence.

**Test.** `chain_continues_after_every_validator_has_moved_or_has_kept_only_its_signer_directory`,
`restarted_node_serves_a_stored_block_that_no_quorum_of_its_own_names` and
`resumes_without_an_operator_after_every_validator_has_lost_its_log`.

**Wrong guesses and rejected options.** Copying the blocks too would double a validator's writes.
