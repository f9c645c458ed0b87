# An offline transaction repeats an ordinary one

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), one entry covers up to 16,384 rows and outlives every signed twin: `cancellation_or_an_online_run_revokes_a_signed_file_for_its_whole_validity`. The rest of this page, with its tests, describes release 0.3.0.

- **Found by:** a model tester of the fixes.
- **Symptom:** A row was signed twice, as an offline and as an ordinary transaction. The ordinary one executed. Sent through the raw
  API 20 minutes later, the offline one paid again, also on protocol version 3. `transaction submit` compares first, and does not.
- **Cause:** An ordinary transaction's salt lasts 15 minutes, and an offline transaction 7 days.
- **Fix:** In version 3, the salt of an account with a signer set lasts 7 days too. Those are the accounts whose signed files pass
  between people. A plain account gets the same by `set-signers` with a new key. The payer derives other salts
  for the account's original key file, as 0.2.0 did, so no rule of the chain covers the rows that it signs alone.
- **Cost:** Ordinary transactions pay no surcharge, so a day's bucket takes their salts only up to 1,048,576 entries, which are 12
  per second. Later ones last 15 minutes. That adds at most 9 buckets of 17 MB to a snapshot. Whoever pays a million fees can fill one.
- **Tests:** `offline_transaction_of_a_shared_account_repeats_no_ordinary_one`,
  `bucket_takes_1048576_long_lived_salts_of_ordinary_transactions`, and for plain accounts
  `known_issue_offline_transaction_cannot_repeat_an_ordinary_one`.

## Why the rest has no fix

When an ordinary transaction executes, nothing on the chain shows whether an offline one with its salt has been signed. So the state
must answer a membership query for every salt of 7 days: 1.8 billion at 3,000 transfers/s. The figures are arithmetic.

| option | verdict |
|---|---|
| keep every salt | 29 GB in each snapshot, and about 40 GB of memory |
| a Bloom or quotient filter | any filter needs log2(1/ε) bits per salt: 4.5 GB if one offline row in a million may fail as "already paid" although it is not. That is a wrong answer of its own, and the size still grows with the load |
| one marker per sender and day, which fails all its offline transactions | an account could not pay online and sign offline in one week. An offline transaction has no signing time or sequence number that could narrow this, and deployed clients fix its encoding |
| the payer marks the rows that may have a twin | another machine can have built the twin, so it must mark every row of a file, which can be the whole load. Pricing that as for offline transactions multiplies the fee of a payroll by 11 |
| the gateway searches its receipts | a receipt has no salt, so that is 604,800 look-ups per transaction, and any other node bypasses it |
| the capped bucket for all accounts | the peak load would fill it in 6 minutes, and leave shared accounts without it |
