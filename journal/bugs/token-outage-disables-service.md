# An outage of a PKCS#11 token disables the service until its restart

**Found by.** A model tester who wrote none of the product, during the fixes: hsm_outage_disables_service.

**How it shows.** Every order got 503 although the token was back.

**Cause.** The signer kept its invalid session.

**Fix.** After a failure, it opens the token again.

**Cost.** None while the token works.

**Test.** `service_signs_again_after_a_token_outage`, written after the fix.
