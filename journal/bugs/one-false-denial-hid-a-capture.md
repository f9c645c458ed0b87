# One false denial hid a capture

- **Found by:** a model tester of the fix in one-denial-counted-as-absence.md, which caused it. 0.4.0 does not have it.
- **Symptom:** With a first gateway that denied the end receipt, `hold show` and a repeated capture said `unknown_hold`.
- **Cause:** That search had the scope of a check before a submission, which ends at the first complete denial. The model did not notice,
  because it only asked whether the hold was open.
- **Fix:** A third scope, `RetainedByAll`, needs every gateway's denial of what it retains.
- **Cost:** `unknown_hold` needs every listed gateway.
- **Test:** `one_false_denial_does_not_hide_the_end_of_a_hold`.
