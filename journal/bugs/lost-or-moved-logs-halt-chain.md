# The chain halted for good after a quorum had lost or left its block logs

**Found by** model testers of consensus and of the operator's tools.

**How it showed.** After three lost disks and `signer recover`, or after all validators had followed "Move a machine", every node
was ready and no block followed.

**Cause.** A round starts only from a certificate, and only validators' logs held certificates. Gateways had them in memory, and
exports had only the watermarks.

**Fix.** Every node stores the state record. Export format 3 carries it with the unfinalized blocks. A restored quorum stays
stored while its block is missing. `signer recover` fails if the round cannot run, or if there is no fence.

**Cost.** A gateway writes a small record for each certificate, decision and commit certificate.

**Test.** `chain_continues_from_the_disk_of_its_gateway_alone`,
`chain_continues_after_every_validator_has_moved_or_has_kept_only_its_signer_directory`, `recovery_fails_if_it_cannot_help` and
`resumes_from_the_gateway_after_every_validator_has_lost_its_disk`.

**Wrong guesses and rejected options.** Entering the round of the watermark without its certificate forgets locks, and can revert
a decided block. Imported blocks cannot go to the block log, which drops blocks whose parents it lacks.
