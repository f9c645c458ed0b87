# A slow link grew the journal quadratically

**Found by.** A model tester of the payer.

**How it showed.** 20,000 rows at 256 kbit/s left 160,000 attempts and a journal of 56 MB.

**Cause.** Each round signed and stored every unpaid row again, although the link carried only a few.

**Fix.** After a chunk in which rows expired, the next has at most twice as many rows as executed.

**Cost.** About three attempts per row remain.

**Test.** `slow_link_does_not_grow_the_journal_quadratically`.
