# A payer of 0.1.0 cannot read past a governance receipt

**Since protocol version 4.** The warning is gone with the journal's old format. Retiring that payer is an upgrade step. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** The project's own records.

**How it showed.** After an account's first governance action, its 0.1.0 payer cannot decode the receipt.

**Cause.** The receipt has a variant that 0.1.0 lacks.

**Fix.** None is possible: receipts are hashed and consecutively numbered, so a gateway can neither omit nor rewrite one. A
governance command warns if its journal is from 0.1.0.

| a gateway could | but |
|---|---|
| omit the receipt | The payer checks that sequence numbers are consecutive, and stops there too. |
| serve it as a transfer or a staking action | Its hash is then not under the block's receipt root. |

The code that fails is in the released binary.

**Cost.** The account's payers must be upgraded first.

**Test.** `dry_run_leaves_a_released_journal_in_its_format` covers the detection;
`first_release_verifies_a_transfer_but_cannot_decode_a_governance_receipt`.
