# A transaction that a full quota has refused is repeated in vain

**Found by.** Model testers who wrote none of the product, during the fixes: rebuilt_file_repeats_refused_transaction and
refused_exchange_ignores_retries.

**How it shows.** A rebuilt file had the refused ID, and a quote's retries timed out until its expiry.

**Cause.** An ID executes once, and neither path looked for the refusal.

**Fix.** With a deadline, a file's salt is the account's counter. An acceptance without a result after 5 s searches for the refusal, and
asks for a new quote.

**Cost.** Two builds with a deadline are equal only if the account sent nothing in between.

**Test.** `file_with_a_deadline_can_be_built_again_after_a_refusal_on_another_machine`.
