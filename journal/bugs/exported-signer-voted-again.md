# The old machine voted again after `signer export`

**Found by** a model tester who wrote none of the product: `runbook/exported_signer_votes_again`.

**How it showed.** The old node started before the new one, and voted above the exported watermarks.

**Cause.** The export set an ordinary fence, which ends with a nonce.

**Fix.** `Fence::Exported` submits no nonce. An import turns it into an ordinary fence, because the other machine can have signed since.

**Cost.** To abandon a move, the operator imports the export on the old machine. Release 0.4.0 reads such a file as corrupt, and so is fenced as
before.

**Test.** `exported_signer_votes_again_only_after_an_import`.

**Wrong guesses and rejected options.** Refusing to start would break the step in which an old machine supplies the last final block.
