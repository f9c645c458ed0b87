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

## Again, when the look-ups do not finish

One `headroom` run of f72f3523 reported 2,838 payments for the 2,790 transfers of one second, and 1,910 for 1,758. Those seconds had 2,876 and 2,906 submissions. The run ended with
10 million look-ups outstanding, so the last look-up of the refusals never began, and the check still subtracted them. The run kept no history, and was not reproduced.
So the false alarm is an inference from the code and the counts, which an independent review shared. No recipient's sequence check fired.

**Fix.** Only a refusal that the last look-up has confirmed lowers the bound, and the report warns about the others. A run whose look-ups finish is checked as before.

**Cost.** In other runs, each unconfirmed refusal can hide one repeat. Two stricter checks were not built: excusing only submissions with an unanswered attempt, which the SDK
does not report, and a set of IDs at each recipient.

**Test.** `payment_of_a_refused_transfer_is_a_violation_only_if_a_lookup_confirmed_the_refusal` and `only_the_last_lookup_confirms_a_refusal`.
