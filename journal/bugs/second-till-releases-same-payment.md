# Two tills on one lane released goods for one payment

- **Found by:** a model tester who wrote none of the product (`open/limits/two_terminals_release_one_payment`).
- **Symptom:** Two tills with the default lane each opened INV-1. One payment settled both.
- **Cause:** Nothing showed a new database that its unused lane had a consumer.
- **Fix:** A gateway reports whether the lane has another consumer's position. That refuses a first start without `--first-sequence`, and never a
  later one. On one machine, a lock in the marker directory excludes a second process.
- **Wrong turns:** The plan was to make each till's requests distinct. A receipt has only the reference, which the merchant chooses and payers may
  type, and not the request's expiry.
- **Cost:** A replacement on a lane without payments needs `--first-sequence 1`. A stranger can cause that too, as with a payment of one cent. A
  listing cannot run beside its till.
- **Tests:** `second_terminal_of_a_lane_is_refused_on_another_machine`, `second_till_of_a_lane_is_refused_and_the_first_continues`.
