# Without the journal, a rerun paid a row that another batch had paid since

**Found by.** A model tester of the payer.

**How it showed.** A row of `january` failed and was paid as `january-fix`. `january` on another machine paid it again.

**Cause.** The journal dropped the details of failed receipts, so adoption never found the failed attempt, and only rows with an
attempt were compared with later payments.

**Fix.** Failed receipts keep their details and are adopted. A row that expired has no receipt at all, so in a batch that has run
elsewhere or was interrupted, every unpaid row is compared with the payments since the batch's first attempt. Adopted attempts all
get one round, so a failed one must not count as signed after an edited row: that would have let the revert of an edit pay twice.

**Cost.** Journal format 3. Its migration marks the failed foreign receipts, and the next named batch fetches them again.

**Test.** The model's scenario `Correct`; `failed_foreign_receipt_of_format_2_is_fetched_again`.

**Wrong guesses and rejected fixes.** Deleting those receipts in the migration is simpler, but if they are pruned, the hole would
keep pending attempts `unknown` for ever.
