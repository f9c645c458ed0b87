# An edge stopped monitoring a submission after a pause of its gateway

**Found by.** A timeout of `submission_is_repeated_if_its_gateway_dies_after_accepting_it` under load.

**Cause.** The gateway's feed was silent for 300 ms, and no other was ready. The edge sent the transactions to the same gateway again, and took that as their repetition. Its later death
lost them. The test also required exactly one copy, although a late answer causes a second.

**Fix.** The edge keeps monitoring while only the silent gateway has them, for up to 30 s. The payers' own retries always covered this, later.

**Cost.** One request per 500 ms and batch while that lasts.

**Test.** `submission_is_repeated_if_its_gateway_dies_after_a_pause_during_which_no_other_was_ready`, seen failing.
