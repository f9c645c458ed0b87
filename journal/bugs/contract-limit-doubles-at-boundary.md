# Twice the contract's limit could leave at a period's boundary

**Found by.** The project's own records.

**How it showed.** The limit was paid at the end of one period, and again at the start of the next.

**Cause.** The counter was reset at each multiple of the period.

**Fix.** The limit applies to a sliding window of 16 sums, each for a fifteenth of the period. A token bucket would also pass
twice the limit within one period.

**Cost.** A new deployment, about 600 gas per payment, and a wait of up to 16/15 of a period.

**Test.** `evm_rate_limit_delays_a_payment_and_little_gas_does_not_park_it`.
