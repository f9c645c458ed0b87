# After a fork, a recovered till expired a paid invoice

- **Found by:** a model tester of the terminal.
- **Symptom:** The continuing chain paid an invoice in time, with a sequence number that the abandoned fork had used. `invoice --wait` reported it as expired.
- **Cause:** The till counted the abandoned payment as proof that its lane was complete.
- **Fix:** The invoices that are open at a recovery stay `unknown` until they are paid or cancelled, as after a restore.
- **Cost:** They do not expire by themselves.
- **Test:** `recovered_till_has_the_refunds_of_the_continuing_chain_and_expires_no_earlier_invoice`.
