# One sender can exhaust the contract's limit (open)

**Found by.** The project's own records.

**How it showed.** Whoever holds the limit pays it to themselves, and every later payment waits for a period.

**Cause.** The limit bounds the loss from a forged chain, so it must be shared by all senders.

**Fix.** None. Accounts are anonymous and cheap, so a share per sender is evaded with more accounts. Parking the payments at
the limit would leave them just as unpayable.

**Test.** `known_issue_evm_one_sender_can_exhaust_the_rate_limit`, which is expected to fail.
