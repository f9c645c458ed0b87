# `bench` counted executed transfers as refused

**Found by.** The `stall` scenario, in one of three runs at d9dc2ee.

**How it showed.** The run reported a violation of P5: 2,954 payments were verified for the 2,927 transfers of the third second
after the stall. That bound excludes the refused transfers. The run kept no history. A model tester reproduced the alarm with slow
gateways, and the history checker found no violation: two transfers that counted as refused had each executed once.

**Cause.** An attempt can time out although its gateway has accepted it, and the next gateway can refuse the retry. The load
generator closed such a transfer once any gateway did not know it after 8 s, while the first could still hold it in its backlog.
In the tester's records of HTTP requests, none of 69,821 transfers whose only answer was `overloaded` executed, and 523 without an
answer did. The payer never takes a refusal for a proof.

**Fix.** The load generator looks up every refused transfer again when all others have an outcome, or when it retries it. The
bound is unchanged, so a repeated payment is still a violation.

**Cost.** A run with refusals ends a few seconds later, and keeps the refused transfers in memory.

**Test.** `refused_transfer_that_executes_after_the_loss_timeout_counts_as_paid` and `retry_reopens_a_refused_transfer`.

**Wrong guesses.** That a gateway's pause during an overload would reproduce it; two such runs did not. That one last look-up
sufficed; the tester ended a replay with retries, which were in no block yet.
