# Two running copies of the C example both printed a payment

- **Found by:** the project's own known issues.
- **Cause:** A position depended only on the processed payments, so both signed the same one, and they sent it after they had printed.
- **Fix:** The example stores a position with a higher counter and a random nonce, sends it, and waits for the answers before it processes a page. The copy
  that loses exits. `tilbury_sign_position`, which no release has, got the parameter `nonce`.
- **Rejected:** A nonce that is not stored. A crash after the request would then look like a rollback. A counter from the new number of payments: the copy
  with the longer page would replace the other's position unseen.
- **Cost:** If each copy is first at one gateway, both exit. One more write and one round trip per page, or 1 s while a gateway is silent. Payments wait while no gateway answers positions. A state file
  with a pending announcement has 32 more bytes, and the example of 0.4.0 cannot read it.
- **Test:** `scripts/check-c-library`: "only one of two running copies prints a payment", which failed before.
