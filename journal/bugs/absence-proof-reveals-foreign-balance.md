# A proof of absence showed a chosen customer's balances

**Found by.** Model testers who wrote none of the product: `limits/absence_proof_reveals_foreign_balance`,
`gateways/notice_proof_reveals_chosen_balance`, `gateways/sibling_hash_reveals_chosen_balance`.

**How it showed.** A token for an address without an account, or for any account's absent notice account, returned the neighbouring record.

**Cause.** The request was authorized, and the answer was not filtered.

**Fix.** All four routes that carry a state path withhold one with a foreign leaf, and `token issue` refuses an address without an account.

**Cost.** A new shop must be paid once before it gets a token. Its subscription to hold notices is refused until its first hold.

**Test.** `proof_of_absence_with_a_foreign_record_is_withheld_on_every_route`.

**Wrong guesses and rejected options.** Sending only the leaf's hash proves nothing: it is one SHA-256 of the address and the record, so a client
could not tell it from its own leaf. The proofs of holds were fixed later: `holder-proof-reveals-foreign-hold.md`.

**Open.** [The hashes of siblings](sibling-hash-reveals-a-guessed-record.md).
