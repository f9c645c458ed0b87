# The proof that an account has no hold showed another customer's

**Found by.** The README listed it as `holder_proof`.

**How it showed.** The proof ends at the neighbouring record: a hold with its parties and amount, a held sum, or an admission. A customer can choose it by generating keys.

**Cause.** The request was authorized, and the answer was not filtered.

**Fix.** A token of format 2 gets the proof only if that record is its own, or concerns no account. `balance` and the service then ask for the gateway's claim, and mark it as
`is_held_unproven`. No payer, npm, C or the relayer uses the proof.

**Cost.** On a restricted gateway, "nothing is held" is usually a claim, and takes two more blocks. `balance` of 0.4.0 fails with a new token. So tokens of 0.4.0 keep the proof,
which remains a known issue, but they cannot choose a new neighbour.

**Test.** `proof_that_an_account_has_no_hold_is_withheld_if_it_has_a_foreign_record`, seen failing, and `balance_accepts_only_the_claim_of_no_holds_in_place_of_a_withheld_proof`.

**Rejected options.** A leaf is one SHA-256 of its key and then its value, so the key cannot be shown without the value.
