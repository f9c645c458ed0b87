# A gateway that was 4 s behind denied funds, assets and fees that were final

- **Found by:** a model tester who wrote none of the product; repro/open/leads, `lagging_gateway_causes_false_refusals` and
  `fee_cut_is_ignored_by_balance_check`.
- **Symptom:** `transfer` refused a funded account, `balance` omitted a final payment, and `issuer mint` found no asset.
- **Cause:** A settled read waited for two or three blocks beyond the first answer. A lagging gateway supplies those from the past.
- **Fix:** The block's time must also follow the call. Meanwhile each other gateway is asked once for its head, and the read moves to one
  that is ahead. So either a correct clock or one current gateway suffices.
- **Cost:** None with a current gateway and a correct clock. A clock that is ahead, or a sole lagging gateway, adds its error to each such
  read. Each read sends one request to every other gateway.
- **Test:** `settled_account_has_a_payment_that_the_first_gateway_has_not_received` and `no_query_reports_an_old_state_as_the_present_one`.
  Both failed after the fix too at first: the mock chain finalizes blocks before their slots, which no real chain does.
