# One invalid line kept every newly revoked token valid

**Found by.** Model testers who wrote none of the product: `limits/invalid_line_disables_revocations`.

**How it showed.** The token still read its account, and `/ready` was 200.

**Cause.** The file was reloaded like a certificate: entirely or not at all.

**Fix.** The valid lines are added to the earlier list, and `/ready` fails until the file is correct.

**Cost.** A typing error takes the server out of its load balancer.

**Test.** `invalid_line_disables_no_revocation_and_fails_the_health_check`.

**Wrong guesses and rejected options.** Refusing all tokens would let one typing error stop every payment.
