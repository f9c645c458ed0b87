# Open: restricted gateways can deny an open hold

**Found by.** The README's row `restricted_gateway_can_deny`. Its test is `known_issue_restricted_gateway_can_deny_an_open_hold`.

**Cause.** The proof that a hold is absent ends at the neighbouring record, which is another customer's. So a restricted gateway answers `forbidden`, and the client takes every
gateway's denial of the hold's receipts instead.

**No fix exists with today's tree.** A leaf is one SHA-256 of key and value. To tell a neighbour's leaf from its own hold's, a client needs the preimage, which is the leak. Without it, an honest
gateway's answers about an absent hold are a header and refusals, and a liar can send the same. A client must treat both alike.

| option | result |
|---|---|
| Send the proof | Requests for arbitrary IDs list every customer's holds. |
| Send it if it ends at an empty subtree | It is safe, and binds no liar, who still answers `forbidden`. |
| Report `unknown` for every refusal | No unanswered request ever ends on a restricted gateway. That was [a bug](restricted-npm-hold-request-never-expires.md). |
| Prove it by the counter of the shop's hold notices | That account is absent before the first hold, and then its proof is `forbidden` too. A liar says the same. |
| A leaf that hashes key and value separately | It fixes this, and no released verifier accepts it. |

These were argued from the code, and none was built. One honest gateway refutes the lie, no money moves, and the hold is freed at its expiry.
