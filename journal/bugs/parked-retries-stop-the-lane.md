# Retries of parked payments starved the lane

- **Found by:** a model tester who wrote none of the product: `libraries/parked_retries_stop_the_lane`.
- **Symptom:** One sender parked 300 payments of 0.01 USD. Another customer was unpaid after four periods.
- **Cause:** Each step sent a retry if there was one, and only otherwise a payout.
- **Fix:** After a mined retry, the next step tries a payout first.
- **Cost:** While both wait, each gets every second transaction. Retries are still sent singly.
- **Tests:** `evm_retries_and_payouts_take_turns`.
