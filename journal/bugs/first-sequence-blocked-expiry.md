# An invoice from before the first proof never expired

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** It stayed `unknown` on a till that was current.
- **Cause:** It stored the counter before the skip, which then looked like a gap since its opening.
- **Fix:** The pending first sequence number is stored, and new invoices use it. A corrected flag lowers theirs.
- **Cost:** None.
- **Test:** `invoice_that_precedes_the_proof_of_a_first_sequence_expires`.
