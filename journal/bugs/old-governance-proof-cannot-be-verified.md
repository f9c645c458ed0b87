# `light verify --gateway` refused old governance proofs

- **Found by:** a model tester who wrote none of the product: `rotation/old_governance_proof_cannot_be_verified`.
- **Symptom:** Offline it said "pass --gateway", and with that option it refused the proof's kind.
- **Cause:** `renew_proof` listed only payments and accounts.
- **Fix:** It also renews governance and finality proofs.
- **Tests:** `old_proof_verifies_with_a_gateway_and_a_changed_one_does_not`.
