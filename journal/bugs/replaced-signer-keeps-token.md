# A replaced key's token kept reading its account

**Found by.** Model testers who wrote none of the product: `limits/replaced_signer_keeps_access_token`.

**How it showed.** After `set-signers`, the old key's token read later balances.

**Cause.** Consent was checked only by `token issue`.

**Fix.** Format 2 names the consenting keys. A server reads each account's signers once, follows the `SetSigners` receipts of final blocks, and
excludes an account that those keys no longer control.

**Cost.** An edge sends one request per account after its start, or after it has skipped blocks. It takes that answer on a gateway's word. Format 1
stays unbound. Servers of 0.4.0 refuse format 2.

**Test.** `replaced_signer_loses_its_account_and_no_other`.

**Wrong guesses and rejected options.** One digest of all signer sets is smaller, but one merchant's change would end a token of 128. A digest per
account does not fit a header of 8 KiB.
