# Another signer refunded a redeemed payment with the advised option

**Found by.** A model tester of the fixed payer.

**How it showed.** The key file redeemed a payment. After `set-signers`, its refund stopped with an error that named no redemption and advised
`--allow-repeat`. With that, the payment was burned and refunded.

**Cause.** A burn whose salt the signer cannot test was always treated as uncertain, even if the key file's journal or the refund lock
identified it.

**Fix.** Such a burn is the redemption if a linked journal says so, or if it follows the payment's lock. No option lifts that. The error for any
other burn of that amount says that it can be the redemption.

**Cost.** A token cannot refund after an abandoned lock and another unattributed burn of the same amount. It sends an ordinary payment.

**Test.** `token_refunds_no_payment_that_the_key_file_has_redeemed`.
