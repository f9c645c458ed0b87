# Limit: a restored consumer acts again if its clock and all its gateways lag

- **Found by:** reading the code.
- **Symptom:** A new or restored terminal or bridge without `--first-sequence` processes a payment from before its start, which its
  predecessor can have processed.
- **Cause:** It dates its start by the local clock and by finalized blocks. If both precede that payment, the payment appears to be new.
- **Why no fix is possible:** Delay every message of every gateway by 30 s, and set the clock back by 30 s. The consumer then has exactly the
  input of one that started 30 s earlier, before the payment, and that must process it. Only a nonce of its own in a final block would prove that
  a block is recent, and a terminal has no key to send one. `--first-sequence` or one current gateway ends the ambiguity.
- **Test:** `clock_and_gateways_that_all_lag_make_an_old_payment_look_new`.
