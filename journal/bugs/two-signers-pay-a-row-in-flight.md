# A key file and another signer can pay one row at the same moment

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), a key does not depend on the signer: `two_kinds_of_signer_with_a_row_in_flight_pay_it_once`. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** The payer's model.

**How it shows.** The key file's transfer is in flight, and a token, a cosigner or an offline file sends the same row of the same batch
with another journal. Both succeed. Version 0.2.0 has this too.

**Cause.** Nothing proves a transfer in flight, so only an equal single-use salt can stop the second, and the two salts differ.

**Why no salt fixes it.** A key file of 0.2.0 recognizes an online receipt only by a salt from its secret. So the new key file must
use that salt, or [its batches are paid again](earlier-release-paid-later-batch-again.md). A token cannot compute it. We built both
schemes, and kept the one whose failure needs two runs within one validity period. The other failed at any later time.

| also considered | why not |
|---|---|
| The key file signs in the offline form, whose salt every version derives from the address | It expires at midnight, and costs an account price per row. |
| A second transaction per batch with the old salt, which makes 0.2.0 refuse the batch as edited | It is a real payment that nobody ordered. |
| The other signer waits out `MAX_VALIDITY_MS` | Every batch takes five minutes, and two live runs still race. |
| A [lock](issuer-refund-raced-earlier-release.md) with the token's salt before each row of the key file | Only an issuer has a free action. Any other account would pay each fee twice, and a run that stopped after its locks would block the token. |
| The key file uses the token's salt from protocol version 3 on | A payer of 0.2.0 works on such a chain too. |
| The ledger refuses equal actions | Equal rows are separate payments. |

So a fix needs a transaction with two salts, which is a new encoding that no payer of 0.2.0 can recognize, or a release after which 0.2.0 is no
longer supported. In that release, the key file signs with the address's salt, which it already recognizes.

**Partial fix.** An offline transaction stays valid for days, and on one machine the two signers have different default journals. So each
reads the other's, and stops at its pending transaction. A run that sees both receipts warns.

**Test.** `signer_does_not_repeat_the_pending_row_of_another_on_its_machine`;
`known_issue_two_kinds_of_signer_pay_a_row_in_flight`. The model's `ChangeSigner` does not wait at a change of signer. It counts two
transactions as one payment only if they have one row and the salts of the two kinds, and the run that sent the second saw the first in neither its journal nor its gateway.
`signers_with_any_journals_pay_no_row_twice` changes the kind of signer on one machine, and has no such exemption.

**A model tester of the fix found more.** On one machine, a refund without a name and an edited row still passed the other
signer's pending transaction. Any pending attempt of the batch, or for the same original, now stops the run:
`pending_attempt_of_another_signer_stops_a_second_refund_and_an_edit`.
