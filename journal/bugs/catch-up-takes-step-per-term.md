# A catch-up takes a step per term if retired keys stop at once

- **Found by:** the project's own records.
- **Symptom:** Three days then take 1,729 signatures, about two minutes on a terminal.
- **Cause:** After a swap of 15 seats, the remaining 30 of 45 are no quorum, so no certificate skips a term.
- **Fix:** None with this proof system. A threshold of one third would weaken safety.
- **Cost:** It is a stated assumption.
- **Test:** `catch_up_takes_a_step_per_term_when_every_retired_key_stops_at_once`.
