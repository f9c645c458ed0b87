# A batch was paid again by another signer

**Found by.** A model tester of the payer.

**How it showed.** The key file paid `--batch january`. The same batch, built with `--unsigned` and submitted, paid every row
again with exit code 0. `issuer redeem` burned twice in the same way.

**Cause.** A key file derived salts from its secret, and every other signer from the address. A receipt has no salt, so a signer
finds its batch only by recomputing IDs, and an explicit name had no other comparison.

**Fix.** A key file tests both kinds of salt. Any other signer cannot, so it stops at an equal receipt that its journal did not
send, unless the account's own key could not sign alone then.

**Cost.** A key file tests 762 instead of 461 IDs per occurrence. A token with a new journal needs `--allow-repeat` for next month's
identical rows.

**Test.** The model's scenario `ChangeSigner` with the guard `SecretSalt`;
`batch_that_the_key_has_paid_needs_no_offline_signature`; `key_file_recognizes_a_transaction_of_version_0_2`, on a journal that
0.2.0 wrote.

**Wrong guesses and rejected fixes.** The first fix derived every salt from the address.
[Version 0.2.0 then paid those batches again](earlier-release-paid-later-batch-again.md).
