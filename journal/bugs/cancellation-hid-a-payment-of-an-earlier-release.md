# A cancellation hid a payment of an earlier release

**Found by.** The payer's model, at seed 54 of `no_refusal_or_earlier_release_causes_a_false_outcome`.

**Symptom.** Release 0.3.0 paid a batch, which was then cancelled. A rerun without the journal answered `cancelled`, which invites a second payment.

**Cause.** The cancellation's key ended the run before it tested the salts of old receipts, or noticed that receipts are pruned.

**Fix.** Batches, holds and quotes do both before they report a cancellation. The service and npm recognize no such payment; see `release_without_keys`.

**Cost.** A cancelled name without a deadline is `history_gap` on a machine that lacks receipts, as an unpaid one is.

**Test.** That model test, and `cancellation_hides_no_payment_of_release_0_3`.
