# The totals showed "refunded 0.00" after the refund of a sale

- **Found by:** a model tester of the terminal.
- **Symptom:** After the refund of a payment that had released goods, `payments --totals` showed no refund.
- **Cause:** A consumer examines outgoing receipts only for refunds of parked payments. The npm till did the same.
- **Fix:** `--totals` fetches the account's outgoing receipts itself, from the database's gateways, as `invoice --accept` does for a stopped till. It
  goes back from a counter that follows the call to a receipt that precedes the first selected payment. If that fails, it prints "refunded at least"
  and the cause (`refund_error` in JSON). The npm till, whose totals are synchronous, searches for the refund of every payment that it lists.
- **Cost:** `--totals` waits for about four blocks, and downloads those receipts at each call. An npm till downloads all outgoing receipts of its
  account, once. The terminal's traffic is unchanged.
- **Limit:** No proof dates a pruned receipt. So the sum is also a lower bound if the account's last outgoing receipt before the period is pruned.
  The list of `payments` shows only the refunds of parked payments.
- **Wrong guess:** That every till would have to download the account's payroll all the time, or that the protocol needed a stream of refunds. So the
  first answer only labelled the total. But only the command that prints it needs the receipts.
- **Tests:** `totals_count_the_refund_of_a_sale`, `totals_count_refunds_across_pages_and_report_an_incomplete_search`; `till.test.js`: "the totals
  count the refund of a sale".
