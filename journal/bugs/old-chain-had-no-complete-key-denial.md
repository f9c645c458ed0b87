# On a chain older than 15 days, no denial of a key was complete

- **Found by:** a model tester, by reading the fix in one-denial-counted-as-absence.md, which caused it. 0.4.0 does not have it.
- **Symptom:** Each check before a submission would have sampled every gateway 32 times, and failed while one was down.
- **Cause:** A gateway searches a key's lifetime below its own finalized block. The client counted it from its own, which is usually lower.
- **Fix:** A current denial of that many blocks is complete.
- **Cost:** None.
- **Test:** `denial_of_a_whole_key_lifetime_needs_no_spare_gateway_on_an_old_chain`, which got `Unknown` before.
