# Open: a clock that is corrected between two runs misdates a database's first start

- **Found by:** a model tester of the clients.
- **Symptom:** A restored bridge with a clock 30 s behind got its first audit from a lagging gateway. After a restart with a correct clock, it
  paid out again. Conversely, a new terminal that had run with a clock 1 h ahead called its database a copy, because its first payment
  arrived while it was stopped.
- **Cause:** The first start is stored by the local clock until the first payment. `Recorder::new` counts a later step of that clock as elapsed
  time. The second symptom began when the start was first stored.
- **Why it is open:** Nothing stored tells a step from elapsed time. Dropping a stored start that is in the future would also drop it on a
  device that boots with a clock that is behind, and so trade a stop for a repeated payout. No fix was built.
- **Tests:** `known_issue_restart_with_a_corrected_clock_makes_no_old_payment_new`, `known_issue_restart_with_a_corrected_clock_makes_no_new_payment_old`.
