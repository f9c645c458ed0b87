# A signer is not shown the idempotency key, or the kind of a reference

**Found by.** Model testers who wrote none of the product: `repro/open/` transactions/sign_hides_missing_idempotency_key, and a later
tester's quote_review_hides_reference_kind.

**How it shows.** A joined file without the customer's key, and a payout with an invoice in place of a partner address, looked like the
correct ones. `POST /v1/quotes` dropped a misspelled field.

**Cause.** The views omitted signed fields.

**Fix.** They show them, `sign --account --batch` checks the keys, and a quote's legs refuse unknown fields.

**Cost.** One more line per instruction.

**Test.** `signer_sees_and_can_require_the_idempotency_key`, `quote_refuses_an_unknown_field_and_shows_the_kind_of_its_reference`.
