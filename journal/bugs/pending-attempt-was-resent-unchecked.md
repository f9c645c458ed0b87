# A rerun sent a pending transaction again without any comparison

**Found by.** A model tester of the payer.

**How it showed.** `transaction submit` timed out, another machine paid a copy of the file or refunded the same payment, and the
advised rerun paid it again.

**Cause.** Only rows that needed a signature were compared, and an offline attempt stays open for days.

**Fix.** Open attempts get the same comparison before they are sent again. If it fails, an online one is left to expire, and an
offline one stops the run with a warning that it can still execute.

**Cost.** A rerun of a batch that needed `--allow-repeat` needs it again.

**Test.** `pending_offline_row_is_not_sent_again_after_another_machine_has_paid_it`.

**Wrong guesses and rejected fixes.** We saw this path while fixing the comparison, and left it, because a sent transaction can
execute anyway. But it usually was lost, and only the rerun made it execute.
