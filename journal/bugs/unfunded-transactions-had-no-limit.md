# Transactions that lost their funds hung a gateway

**Found by:** a model tester of the ledger.

**How it showed:** Accounts emptied themselves through one gateway while another admitted 24,000 transfers from each. About
800,000 then waited for funds, and that gateway answered no submission.

**Cause:** The limit of 4,096 applied at admission only, and each finalization checked the whole list.

**Fix:** `WaitingTransactions` enforces the limit on insertion. A rate-limited sender is also checked again before its
transactions enter a batch.

**Cost:** A sender that spends its funds elsewhere loses its accepted transactions beyond the limit, and must submit them again.

**Test:** `transactions_that_lose_their_funds_count_against_the_waiting_limit`.
