# A stall failed the proof of an old block

- **Found by:** reading the code, while looking for the cause of one failed `statement` on a slow link.
- **Symptom:** During a stall, a request for a receipt or an old finality proof failed with "no newer final block", but only if the client lacked a validator set.
- **Cause:** The catch-up that fetched the set required a current head, although the proof itself can be of any age.
- **Fix:** Only `catch_up`, account proofs and governance proofs check the age.
- **Cost:** None.
- **Wrong guess:** That this had failed the statement. Its pages are proven against the client's own header, and need no catch-up: three statements on the
  old code completed although the validators were paused during their download. A statement checks the age only before that download. Validators that got
  a twentieth of their running time reproduced the message, and the gateway's own status then showed the same age. So the likely cause is a test chain that
  lacked CPU time, and the refusal was right.
- **Test:** `stall_fails_a_current_query_and_no_page_of_receipts`.
