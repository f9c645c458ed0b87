# A batch was paid again by another signer

**Found by.** A model tester of the payer.

**How it showed.** The key file paid `--batch january`. The same batch, built with `--unsigned` and submitted, paid every row
again with exit code 0. `issuer redeem` burned twice in the same way.

**Cause.** A key file derived salts from its secret, and every other signer from the address. A receipt has no salt, so a signer
finds its batch only by recomputing IDs, and an explicit name had no other comparison.

**Fix.** Every signer derives salts from the address. A key file also tries the old salts. Any other signer cannot, so it stops at
an equal receipt that its journal did not send, unless the account was already shared then.

**Cost.** Anyone can test a guess of a batch's name. A key file tests 762 instead of 461 IDs per occurrence. A token with a new
journal needs `--allow-repeat` for next month's identical rows. A 0.2.0 key file does not recognize the new salts.

**Test.** The model's scenario `ChangeSigner` with the guard `SecretSalt`;
`batch_that_the_key_has_paid_needs_no_offline_signature`; `key_file_recognizes_a_transaction_of_version_0_2`, on a journal that
0.2.0 wrote.

**Wrong guesses and rejected fixes.** The process test first expected February's build to be refused. It was not, rightly:
January's build had adopted those receipts into the journal, so they were no longer unexplained.
