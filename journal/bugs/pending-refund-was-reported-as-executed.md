# A refusal reported a pending refund as executed

**Found by.** A model tester of the issuer's commands.

**How it showed.** A refund was killed before it was sent. `redeem` then said "cannot be redeemed: transaction Y refunds it". An issuer who believes that
makes no payout, and the refund expires, so the holder gets neither.

**Cause.** The refusal is right for every transaction that has succeeded or still can, but its text described only the first. The refusals of a second
refund, and of a refund after a burn, had the same mistake.

**Fix.** If the other transaction has no proven result, each of the three says so, and asks for a rerun after its expiry.

**Cost.** The Rust SDK reports that case as `PayError::Refused`.

**Test.** `refusal_says_if_the_other_refund_can_still_expire`.
