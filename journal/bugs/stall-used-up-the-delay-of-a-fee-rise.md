# A stall used up the delay of a fee rise

**Found by:** a model tester of the core.

**How it showed:** A block with `SetFees` was not final yet when half of the validators were paused for 602 s. The gateway still
published 0.01 USD and accepted a transfer of 1.00 USD, which then paid 990.00. The transfer was signed by a script: the project's Rust
client refuses a governance state of that age.

**Cause:** The 600 s counted from the block's timestamp, but a rise is published only once its block is final.

**Fix:** The time between two blocks counts as at most 60 s. The lag rule makes a block provable within 5 more, so 300 s, the longest
validity, remain at its publication. A gateway's refusal during the stall would not have been enough: the signed transfer stays valid,
and anyone can submit it afterwards. Starting the delay at a later height would need that height in the state, and so a new format.

**Cost:** This changes a rule of protocol version 3 before its release. A chain of an earlier development build does not replay if it
had no block for over 60 s within 600 s after a `SetFees`. A stall postpones a rise.

**Test:** `stall_counts_as_60_seconds_of_the_delay_of_a_fee_rise`, and `chain-version-3.json` in the history checker.
