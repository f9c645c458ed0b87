# The payer dropped the audits of stale blocks

**Found by.** A model that traced the causes of other bugs through the code.

**How it showed.** Behind a lagging gateway, an expired transfer stayed `unknown` until the timeout, although the proof that it
never executed had arrived.

**Cause.** The settlement took only `Audited` events, and not the account in `Stalled`.

**Fix.** Both are audits. An old block proves less, but what it proves stays true.

**Test.** `audit_of_a_stale_block_proves_that_a_transfer_never_executed`.
