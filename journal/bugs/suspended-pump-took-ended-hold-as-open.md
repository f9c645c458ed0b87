# `hold request --wait` reported an ended hold as open

- **Found by:** a model tester who wrote none of the product; repro/open/leads, `hold_request_reports_ended_hold_as_open`.
- **Symptom:** A pump was suspended while its hold was placed and expired. It resumed, printed `open` and exited with 0.
- **Cause:** The terms receipt proves that a hold was placed. The client took it, and a state proof of up to 8 s of age, for the present
  state.
- **Fix:** The receipt only ends the wait. The result is then the state at a block that is later than that moment
  (journal/negative-answers.md).
- **Cost:** A pump starts about two slots later, and `hold show` of an open hold takes that long.
- **Test:** `hold_that_ends_while_its_recipient_is_suspended_is_not_open` and `hold_that_has_ended_is_not_open_at_a_trailing_gateway`. Both
  got `Open` before. The first version dropped the look-up of the terms receipt, and then told a stranger's token that an open hold was not
  open; `customers_pay_sell_exchange_and_hold_with_tokens_for_their_own_accounts` caught that.
