# The totals showed "refunded 0.00" after the refund of a sale

- **Found by:** a model tester of the terminal.
- **Symptom:** After the refund of a payment that had released goods, `payments --totals` showed no refund.
- **Cause:** A consumer examines outgoing receipts only for refunds of parked payments, and the output did not state that.
- **Fix:** The text states it and names `tilbury statement`, and the JSON has `"refund_scope": "parked_payments"`. The manual and the
  declaration of npm's `computeTotals` state it too. The amounts are unchanged: such refunds are still not counted.
- **Cost:** None.
- **Open:** To count them, every till of an account would have to download all of that account's outgoing receipts, such as its payroll, for as
  long as it keeps any sale. A receipt's stream does not depend on its reference, so nothing smaller is proven complete. That needs a stream of
  refunds in the protocol. `known_issue_totals_count_the_refund_of_a_sale` shows it.
- **Test:** The totals in `client_commands/checkout.rs` must have that field.
