# Without the journal, an edit of both recipient and amount was paid

**Found by.** A model tester of the clients.

**How it showed.** The same `--batch` and reference paid a second recipient on another machine.

**Cause.** Only receipts that shared a recipient or an amount with a row were tested for the batch's salt.

**Fix.** So are those that share a reference, and the latest 64.

**Cost.** Up to 64 more tests per named batch, if other machines pay from the account.

**Test.** `edit_of_recipient_and_amount_is_refused_without_the_journal`.

**Rejected fixes.** Testing every receipt costs about 1,000 hashes each, in every run.
