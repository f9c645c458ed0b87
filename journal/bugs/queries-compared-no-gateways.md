# Queries and payers reported a receipt of either fork

- **Found by:** The audit of the documented limits (L33).
- **Symptom:** With one gateway on each side of a fork, a command or `serve` reported "paid" from whichever answered. A search even went on to the gateway of the
  abandoned fork after the other one had denied the receipt.
- **Cause:** Only terminals and bridges compared a block with their other gateways before they used it.
- **Fix:** A query compares the block of its result, by the terminal's rule, and that rule is the default of a `Subscription`, through which payers learn their
  results. Comparing the client's finalized block would miss a fork that is much shorter. The multiplexed subscription is unchanged.
- **Cost:** One finality proof from each other gateway per new block of a result, and 0.5 s once per process for a silent one. It was not timed.
- **Test:** `each_query_freezes_if_another_gateway_proves_a_fork`, whose first query was an expected failure before, and
  `client_of_the_continuing_chain_returns_no_receipt_of_a_much_shorter_fork`. `query_needs_no_answer_of_a_spare_gateway` is the control.
- **Other clients:** [npm and C had it too](connectors-missed-forks.md).
