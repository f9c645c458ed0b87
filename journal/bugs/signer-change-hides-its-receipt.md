# `account set-signers` could not read its own receipt

**Found by.** A model tester who wrote none of the product: `set_signers_loses_own_receipt`. It is a regression of `replaced-signer-keeps-token.md`.

**How it showed.** With the account's own token, the successful command waited for its timeout, and exited with 4.

**Cause.** The token loses the account in the block that has the receipt, which ends the payer's subscription.

**Fix.** A token that names an account can always read its `SetSigners` receipts by ID, and the payer asks for that when its subscription is forbidden. npm and C send no such action.

**Cost.** A later rerun needs a token of the new signers. So does a payer of 0.4.0 that has a token of format 2.

**Test.** `replaced_signer_loses_its_account_and_no_other`, seen failing, and `check_signer_change` in the test of the commands with tokens.

**Rejected options.** A grace period would let a leaked key read later payments.
