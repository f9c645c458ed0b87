# A gateway that had lagged since the start shortened every invoice

- **Found by:** a model tester who wrote none of the product; repro/open/limits, `lagging_gateway_expires_invoice_early`.
- **Symptom:** Behind a gateway that was 15 s late, an invoice for 25 s expired after 14 s.
- **Cause:** Old blocks that advance as fast as time does were taken for a local clock that is ahead. The two were recorded as
  indistinguishable.
- **Fix:** They differ in an input that the client ignored: the `Date` header of every response. While a gateway's clock agrees with the
  local one within 3 s, old blocks correct nothing. A false header can only keep the terminal on its own clock.
- **Cost:** Such a terminal reports `stalled`, and no longer `current`.
- **Test:** `lag_of_a_gateway_is_not_taken_for_an_error_of_the_local_clock`, which stored an offset of 59,984 ms before.
