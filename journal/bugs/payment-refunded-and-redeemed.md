# A payment was both refunded and redeemed

**Found by.** A model tester of issuers and governance.

**How it showed.** `transfer --refund ID` and `issuer redeem --payment ID` both succeeded, in either order.

**Cause.** Each command knew only its own kind of earlier transaction.

**Fix.** The payer's comparison refuses each after the other. A burn does not name its payment, so a foreign burn of that amount
is tested against the salt of the redemption's batch.

**Cost.** One more proof per redemption.

**Test.** `payment_is_either_refunded_or_redeemed_with_any_journal`.
