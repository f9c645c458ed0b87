# A forged grant suspended an honest validator

**Found by** a model tester who wrote none of the product: `validators/forged_grant_suspends_validator`.

**How it showed.** With one link down, a Byzantine seat sent the relay grants that named an honest grantor, and nothing became final.

**Cause.** The relay did not compare `grantor` with the sender. The requester then excluded the pair of the honest relay and the honest grantor.

**Fix.** A relay forwards only the sender's own grant.

**Cost.** None.

**Test.** `grant_that_names_another_grantor_excludes_no_honest_relay`.

**Wrong guesses and rejected options.** Verifying each grant at the relay costs a pairing, and the session already proves the sender.
