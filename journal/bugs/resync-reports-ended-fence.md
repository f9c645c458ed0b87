# A validator reported a fence that had long ended

- **Found by:** a model tester of the core, from a lead in the project's own records.
- **Symptom:** A validator that had once been fenced resynced with `signer/` intact. It reported `is_fenced` until the sync passed the
  term of that fence.
- **Cause:** The stored fence was compared with the open term of the incomplete chain.
- **Fix:** While the node starts, a term that its watermarks have reached counts as open.
- **Cost:** None.
- **Test:** `fence_that_the_watermarks_have_passed_is_not_reported_during_a_sync`.
