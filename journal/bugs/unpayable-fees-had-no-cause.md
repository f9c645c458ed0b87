# Unpayable fees had no cause

**Symptom.** With `--skip-balance-check`, a file whose fees exceeded the balance waited for its validity to end, and reported `never_executed`.

**Cause.** The ledger skips a transaction whose sender cannot pay all of its fees, so it has no receipt.

**Fix.** Without the balance check, each transaction is cut to the rows whose fees the balance covers. If that is none, the run stops with `insufficient_funds`.

**Test.** `unpayable_fees_are_reported_without_the_balance_check`.
