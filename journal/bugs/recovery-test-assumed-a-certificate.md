# A test of `signer recover` assumed that its survivor held a certificate

- **Found by:** The third of three consecutive runs of the tests, on a loaded machine. The other two passed.
- **Symptom:** In `recovery_continues_above_the_blocks_of_a_gateway_whose_listing_is_lost`, the command found no certificate, and asked for `--final-block`.
- **Cause:** By reading, the new gateway had only synced its blocks when the validator was wiped, and [a sync supplies no certificate](recovery-needed-a-lost-certificate.md). The refusal is then correct.
- **Fix:** After exactly that refusal, the test does what the message says. Its assertions are unchanged. No second reader has checked this change, and the refusal was not reproduced.
