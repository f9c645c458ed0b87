# A set change right after a catch-up failed a request

- **Found by:** two statement tests, on a loaded machine.
- **Symptom:** An honest gateway's proof was reported as invalid, with `HandoffRequired`.
- **Cause:** A request caught up once, and the next term could begin before it was repeated.
- **Fix:** It catches up again while each catch-up yields a new set, up to eight times.
- **Cost:** None.
- **Test:** `set_change_after_a_catch_up_fails_no_request`.
