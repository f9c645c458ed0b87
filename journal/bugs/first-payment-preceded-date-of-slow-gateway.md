# A first payment did not wait for a slow gateway's date

- **Found by:** A model tester of the bridge.
- **Symptom:** A new bridge, whose clock and first gateway were both 30 s behind, paid out an old payment one second before a current gateway answered.
- **Cause:** Only audits waited for the requests that [date a first start](corrected-clock-misdates-first-start.md).
- **Fix:** The first payment waits for them too.
- **Cost:** With a hung gateway, a payment in the first seconds of a new or copied database waits up to 5 s.
- **Variants:** [A request that fails](failed-head-request-was-not-repeated.md), and [a process that is killed before the answer](killed-first-run-kept-lagging-date.md).
- **Test:** `first_payment_waits_for_the_head_request_of_every_gateway`.
