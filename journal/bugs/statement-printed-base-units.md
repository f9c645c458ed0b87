# A statement printed base units after one failed request

**Found by.** A model tester of the payer.

**How it showed.** After a 503 for the governance proof, 12.50 EUR was written as 1250 of `#2`, with exit code 0.

**Cause.** The error was discarded, because a chain of protocol version 1 has no such proof.

**Fix.** The proven header's version decides whether the proof is required, and the request is retried.

**Test.** `gateway_that_withholds_the_assets_and_fees_gets_no_payment_and_no_statement`.
