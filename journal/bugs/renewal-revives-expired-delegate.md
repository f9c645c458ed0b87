# Renewing a checkpoint delegate revived its expired successor

- **Found by:** a model tester who wrote none of the product: `rotation/renewal_revives_expired_delegate`.
- **Symptom:** Delegate A, with one day left, handed over to B. After A's renewal, B appended its old delegation to the new one, and 60 days later a new client
  verified B's forged payment.
- **Cause:** `light delegate` reported the chain's minimum expiry, but signed the requested 90 days. That signature does not name A's own delegation.
- **Fix:** `DelegationChain::add_delegate` signs no slot beyond the signer's own.
- **Rejected:** Signing the parent's hash also covers handovers that exist, but clients of 0.4.0 would refuse the new files, and new clients the existing ones.
  Refusing a child that outlasts its parent does nothing: after the renewal it no longer does.
- **Limit:** A handover that 0.4.0 has signed has the same bytes as a legitimate one under the renewal. Its signer must be replaced by a new key, not renewed.
- **Tests:** `renewal_of_a_delegate_does_not_extend_its_successor`; `known_issue_renewal_extends_a_handover_of_an_earlier_release`.
