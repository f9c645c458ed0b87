# After an export, a webhook's receiver dropped new payments as repeats

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A terminal moved to an exported chain, and kept its webhook URL. The new chain's first payment had `webhook-id: 1`, on which
  the receiver had already acted.
- **Cause:** The ID is the sequence number, which starts at 1 on each chain. The manual asked for a URL per lane, but not per chain.
- **Fix:** [The ID is the receipt's](../webhook-ids.md). The rest of this page describes the first fix, in 0.3.0.
- **First fix:** A webhook records digests of its URL and secret for each chain, beside its database and in the user's state directory. If either has
  served the lane on another chain, and the database has processed nothing, its IDs get an offset that is 10^12 above the earlier ones. They stay
  rising integers, so a receiver with a set or with a highest number works unchanged. A recorded offset never changes. A database that has payments
  and no record gets none, because 0.2.0 can have delivered them.
- **Cost:** One new file in each of those directories, which earlier versions ignore. It must move with a database that has an offset.
  A damaged one stops the lane's consumers, also without `--webhook`, and the error names it.
- **What it missed:** Without the files, the IDs are the sequence numbers: on a new machine, or if only 0.2.0 ran on the old chain. So they are
  if the first database starts above payment 1. If a database with an
  offset loses both, its repeated deliveries also change their IDs. Such a terminal has the inputs of one whose predecessor was 0.2.0, which must
  keep the plain numbers. A new URL and secret for the new chain avoid both.
- **Wrong guess:** That a database with payments and no record is from 0.2.0. A model tester ran a new one once without `--webhook`, and got the old
  IDs. Such a start now stores a record without an offset.
- **Its regression:** That record belongs to the lane, so that it survives a lost database. If a listing stores it before a till of 0.2.0 is upgraded,
  and that till's receiver has served another chain, a delivery that is in flight is repeated with another ID. The rule stays, because without it
  every payment of the new chain is dropped.
- **Rejected:**
  - A sentence in the manual, which was the first answer.
  - The chain ID in every ID breaks receivers that read a number, and repeats a delivery that is in flight at the upgrade.
  - An offset for every new database changes the IDs of payments that its lost predecessor has delivered.
  - A mark in the genesis document would need no file. But it changes the ceremony's ID, and a client cannot recognize an export without one.
  - Refusing a reused URL stops a merchant who follows the procedure of 0.2.0.
- **Tests:** `first_payments_of_two_chains_on_two_machines_have_the_ids_of_their_receipts`, `undelivered_payments_keep_the_ids_that_their_release_would_send`.
