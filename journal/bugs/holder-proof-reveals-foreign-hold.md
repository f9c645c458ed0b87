# The proof that an account has no hold showed another customer's

**Found by.** The README listed it as `holder_proof`.

**How it showed.** The proof ends at the neighbouring record: a hold with its parties and amount, a held sum, or an admission. A customer can choose it by generating keys.

**Cause.** The request was authorized, and the answer was not filtered.

**Fix.** A token gets the proof only if that record is its own, or concerns no account. `balance` and the service then ask for the gateway's claim, and mark it as
`is_held_unproven`. No payer, npm, C or the relayer uses the proof.

**Cost.** On a restricted gateway, "nothing is held" is usually a claim, and takes two more blocks. `balance` and the service's `GET /v1/accounts` of 0.4.0 fail
on a restricted gateway for most accounts without holds, once the chain has any hold or admission. No payment, terminal or bridge uses the proof.

**Wrong guess.** The first fix exempted the tokens of 0.4.0, because they cannot choose a neighbour. They need not: holds come and go, so such a token reads a sample of all
customers' holds until it expires. The verifier of 0.4.0 hashes the neighbouring record itself, so no answer serves it and hides that record.

**Test.** `proof_that_an_account_has_no_hold_is_withheld_if_it_has_a_foreign_record`, seen failing for each format of token, and `balance_accepts_only_the_claim_of_no_holds_in_place_of_a_withheld_proof`.

**Rejected options.** A leaf is one SHA-256 of its key and then its value, so the key cannot be shown without the value.
