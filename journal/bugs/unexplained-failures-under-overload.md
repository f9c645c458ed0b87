# Tests that failed once on an overloaded machine

None has a known cause. Each ran beside builds, with a load average of 100 to 400 on 32 cores, of which the host withheld up to half.

| test | failure | reruns |
|---|---|---|
| `every_refund_of_a_payment_counts_once` | not recorded | 162 passed |
| four tests of `remittances` | The chain had no final block for 6 s, so `issuer mint` could not look up a new asset. That look-up is not repeated | the same failure passed in a rerun at a lower load |
