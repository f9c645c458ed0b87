# An asset is handed over to a key that nobody controls

**Found by.** A model tester who wrote none of the product, during the fixes: hand_over_to_small_order_key_is_signed.

**How it shows.** The command signed the hand-over.

**Cause.** The check of recipients did not cover a new issuer.

**Fix.** It does now.

**Cost.** None.

**Test.** `asset_is_not_handed_over_to_a_small_order_key`.
