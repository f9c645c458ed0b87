# Version 0.2.0 paid a batch of the new payer again

**Found by.** The project's own records. It was the stated cost of [another fix](batch-paid-again-by-another-signer.md), and never
released.

**How it showed.** One machine of an account was upgraded and paid `--batch january`. A rerun on a machine with 0.2.0, or after a
rollback, paid every row again. `issuer redeem` burned twice with any signer.

**Cause.** That fix gave the key file the salts of the other signers, and [a second one](concurrent-refund-and-redemption.md) gave a
redemption the salt of its refunds. Version 0.2.0 finds a batch only by the salts that it would use itself.

**Fix.** Rows and redemptions have the salts of 0.2.0 again. A key file tests both kinds. Another signer cannot, so it stops at a
receipt that [can be its row](token-paid-edited-row-of-key-file.md).

**Cost.** A token needs the key file's journal to continue its batch. The chain does not stop
[two kinds of signer](two-signers-pay-a-row-in-flight.md) that pay at the same moment, as in 0.2.0.

**Test.** `key_file_signs_with_the_salt_of_version_0_2`, on a journal that 0.2.0 wrote; `redemption_has_the_salt_of_version_0_2`.

**Wrong guesses.** The first draft restored the old recognition too, in which a key file never tests a token's salt. Every
directed test passed. Seed 129 of the model paid twice.
