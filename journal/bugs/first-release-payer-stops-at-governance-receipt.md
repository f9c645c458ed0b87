# A payer of 0.1.0 cannot read past a governance receipt

**Found by.** The project's own records.

**How it showed.** After an account's first governance action, its 0.1.0 payer cannot decode the receipt.

**Cause.** The receipt has a variant that 0.1.0 lacks.

**Fix.** None is possible: receipts are hashed and consecutively numbered, so a gateway can neither omit nor rewrite one. A
governance command warns if its journal is from 0.1.0.

**Cost.** The account's payers must be upgraded first.

**Test.** `dry_run_leaves_a_released_journal_in_its_format` covers the detection.
