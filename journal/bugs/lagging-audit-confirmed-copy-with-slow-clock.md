# A lagging audit confirmed a copy whose clock was behind

- **Found by:** a model tester of the clients.
- **Symptom:** A restored bridge's clock is 30 s behind, and its gateway is 15 s behind at the first audit. When the gateway caught
  up, the bridge paid a transfer that the original had paid.
- **Cause:** By the slow clock, the old block followed the start, and so confirmed the position. Nothing looked at the start again
  when later blocks showed the clock's error. The model test excluded this pair of faults.
- **Fix:** The first payment of a new or copied database is always compared with the start as final blocks date it: their time,
  less the elapsed monotonic time. An older payment revokes the confirmation durably. If blocks show that the clock is behind, the
  payment first [waits for four more](slow-clock-in-stall-repeated-payment.md).
- **Cost:** About 3 s for the first payment of a new database whose clock is over 1 s behind.
- **Limit:** If every gateway keeps a lag that equals the clock's error, the inputs are those of a correct start at an earlier time.
- **Wrong guess:** The first fix kept the start in memory, and a tester defeated it with a restart. The database now stores the
  start's local time, since even a slow clock measures the elapsed time.
- **Test:** `lagging_audit_on_a_slow_clock_does_not_make_an_old_payment_new`.
