# A copy whose rows shared a recipient and an amount was paid again

**Found by.** A model tester of the clients.

**How it showed.** 20 payouts of 50 USD through a bridge were saved without leading zeros and with two new rows. All 22 were
paid.

**Cause.** The test for a copy counted different pairs of recipient and amount, of which 1 of 3 matched. It also exempted every
batch of one row.

**Fix.** It also counts different rows, of which 20 of 20 match. Only a single payment is exempt, not a file of one row.

**Cost.** A file that repeats the recipient and amount of a one-row file needs `--batch`.

**Test.** `extended_copy_is_refused_if_its_rows_share_a_recipient_and_an_amount`.
