# A recovered key can conflict with a statement that nobody shows (a limit)

**Found by** the project's own records.

**How it showed.** A validator whose last vote reached only silent or lying nodes can sign a conflicting one after `signer
recover`, or after a rollback.

**Cause.** Its inputs are the same whether that vote exists or not, and without the vote it must sign. So no rule can prevent it.

**Fix.** None is possible. It is less likely now: a recovery needs the answer of every seat unless the operator overrides that,
names the silent seats, and checks late answers.

**Cost.** None.

**Test.** `recovered_key_signs_although_no_peer_shows_its_conflicting_statement`. The promises assume that nobody restores or recreates a signer file.
