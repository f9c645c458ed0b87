# A short catch-up can exceed 6 s (open)

**Found by.** The simulator, in 7 of 100,000 fresh seeds at f9cb0b1.

**How it showed.** A node had not caught up after the simulator's 6 s. Six seeds needed 6.1 to 6.9 s, and one with four
withholding seats 10.6 s. P4 allows 60 s.

**Cause.** Five are gateways whose peers keep only a few blocks. In the one that was traced, the gateway waited for a holder of
its blocks, and then needed a series of round trips for a snapshot and for the blocks after it. One is a validator that downloaded
48 blocks after a lost log. The last is probably a [withholding source](withholding-snapshot-sources-delay-a-catch-up.md).

**Fix.** Not attempted. The wait keeps a gateway from [skipping receipts](gateway-skipped-blocks-after-their-holder-restarted.md).
The limit is unchanged, so these seeds fail.

**Test.** `known_issue_short_catch_up_exceeds_6_s` is expected to fail. It also requires that the seeds pass every check without a
time limit.
