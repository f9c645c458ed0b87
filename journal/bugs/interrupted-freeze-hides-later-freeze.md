# An interrupted freeze answers a later one

**Found by.** Model testers who wrote none of the product, during the fixes: interrupted_freeze_hides_later_freeze.

**How it shows.** Three days and an unfreeze later, `freeze` exited with 0 and sent nothing.

**Cause.** An unnamed command continues the interrupted run, whatever followed it.

**Fix.** A run of settings starts anew if the account has later receipts.

**Cost.** A setting can be sent twice.

**Test.** `interrupted_freeze_is_sent_again_after_a_later_action`.
