# `issuer deposit` repeated an offline deposit

**Found by.** A model tester of the operator's tools.

**How it showed.** WIRE-17 was deposited as a `mint` and a `transfer`, and `deposit` minted and paid it again.

**Cause.** A deposit was looked for under its own batch names and among other senders, but not among the issuer's other
payments.

**Fix.** Any payment of the issuer with that recipient, asset and reference stops it before the mint. Likewise, an equal payment
stops a payment request.

**Test.** `deposit_or_request_is_not_paid_after_a_transfer_with_its_reference`.
