# `--proof` replaced a key of the partner ledger

**Found by.** A model tester of the payer.

**How it showed.** A mistyped path overwrote the key of the contract's administrator.

**Cause.** The check of output files knew only JSON keys.

**Fix.** It also recognizes 64 hexadecimal digits.

**Test.** `output_options_replace_no_key_or_journal`.
