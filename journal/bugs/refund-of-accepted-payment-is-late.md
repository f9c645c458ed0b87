# The refund of an accepted payment was listed an hour late

- **Found by:** a model tester who wrote none of the product (`open/consumers/refund_of_accepted_payment_is_not_listed`).
- **Symptom:** `payments` showed no refund after 40 s.
- **Cause:** An accepted payment ended the frequent audits, although its excess can be refunded.
- **Fix:** It keeps them for the same ten minutes.
- **Cost:** That traffic.
- **Tests:** `terminal_lists_the_refund_of_an_accepted_overpayment`.
