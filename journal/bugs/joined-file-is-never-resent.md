# A joined file without a name is sent only once

**Found by.** Model testers who wrote none of the product: `repro/open/` transactions/joined_file_is_never_resent.

**How it shows.** After one refused submission, reruns waited for up to 7 days.

**Cause.** The attempt stored no body, and the rerun did not look in the file.

**Fix.** It takes the body from the file.

**Cost.** None.

**Test.** `unnamed_joined_transaction_is_sent_again`.
