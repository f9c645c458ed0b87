# A stall made `balance` call an honest gateway malformed

- **Found by:** A model tester, in 7 of 32 calls at restricted gateways. [An earlier fix](lagging-backend-hid-a-hold.md) had caused it. No amount was wrong.
- **Cause:** The query waits for a record of the block that the gateway's claim names. If the chain stalled just then, its error was `malformed answer`.
- **Fix:** The error is a timeout. The query still fails, as every statement about the present does in a stall.
- **Test:** `balance_accepts_only_the_claim_of_no_holds_in_place_of_a_withheld_proof` checks the error.
