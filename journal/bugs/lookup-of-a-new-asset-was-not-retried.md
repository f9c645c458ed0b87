# The look-up of a new asset was not retried

**Found by.** Four tests of `remittances` on an overloaded machine, whose chain had no final block for 6 s.

**Symptom.** `issuer mint` said that an existing asset is unknown.

**Cause.** That look-up gave each gateway one attempt, so that a typing error is reported at once. Every other request of the command retries for 5 s, and would have outlasted the stall.

**Fix.** It retries as the others do.

**Cost.** While no gateway answers, invalid input is reported 5 s later.

**Test.** `lookup_of_a_new_asset_is_retried`.
