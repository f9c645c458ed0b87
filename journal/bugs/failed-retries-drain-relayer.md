# Failed retries cost a relayer three times as much as a payout

- **Found by:** The project's own records.
- **Symptom:** A recipient that passes the simulation and then consumes all gas cost up to 3,000,000 gas per payment. The test measured 1,157,796.
- **Cause:** The limit of 1,000,000 applied to each of three transactions.
- **Fix:** It applies to their sum. Such a recipient can make a successful retry cost as much, so failing gains it nothing.
- **Zero is impossible:** The recipient's code can read the block's number, time or proposer, so no simulation predicts it. A relayer stores nothing, so each
  restart spends that budget again.
- **Cost:** None for a retry that loses a race, which uses little gas. npm and C send no retries.
- **Test:** `evm_failed_retries_of_a_payment_cost_no_more_than_one_successful_retry_may`, which failed before. It replaces an expected failure that demanded zero.
