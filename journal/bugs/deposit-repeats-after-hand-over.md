# A deposit is minted again after a hand-over

**Found by.** Model testers who wrote none of the product, during the fixes: lagging_gateway_repeats_deposit_after_hand_over and
submit_repeats_deposit_of_former_issuer.

**How it shows.** The new issuer's retry through a lagging gateway, or its signed file, minted again.

**Cause.** The search ended at an old lane counter, and `submit` did not search.

**Fix.** Both search up to a present block.

**Cost.** Each deposit waits for a present block.

**Test.** `signed_deposit_is_not_submitted_after_the_former_issuer_has_made_it`.
