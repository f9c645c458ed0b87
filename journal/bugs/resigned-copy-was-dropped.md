# A transfer with new signatures was accepted and dropped

**Found by:** a model tester of reports.

**How it showed:** After a signer was revoked, the remaining signers submitted the same transfer. It never executed.

**Cause:** A known ID counted as accepted, but an ID does not cover the signatures.

**Fix:** A copy with other signers waits until the first has executed or is invalid. Replacing only a copy that is invalid already
would miss a submission just before the revocation.

**Cost:** One hash of the signers per accepted transaction.

**Test:** `copy_with_other_signers_replaces_one_whose_signer_is_revoked`.
