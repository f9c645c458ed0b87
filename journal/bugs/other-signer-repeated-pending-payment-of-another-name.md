# A signer repeated another's pending payment under another name

**Found by.** A model reviewer of the payer, and then shown on a cluster.

**How it showed.** A file with `--batch` was built for offline signing. The key file sent one row singly, and a proxy delayed that request.
`transaction submit` on the same machine paid the row too. The manual says that each signer stops at a row that the other has in flight.

**Cause.** A pending attempt in the other signer's journal stopped only its own batch name, a refund, or a file without `--batch`.

**Fix.** A pending transfer stops an equal row under any name. It also stops one with its recipient and amount, if the batch was run, refused or built before.

**Cost.** Two kinds of signer on one machine need `--allow-repeat` to send equal transfers at the same time, which for a lost offline
transaction lasts until it expires. One journal has always needed that. A test expected the payment under a new name, and now expects the refusal.

**Test.** `token_repeats_no_payment_that_the_key_file_has_in_flight_under_another_name`, `token_repeats_a_single_payment_only_if_it_is_not_in_flight`.
