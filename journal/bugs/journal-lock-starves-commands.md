# Concurrent commands starve on the journal's lock

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/concurrent_transfers_starve_on_journal_lock.

**How it shows.** Of 32 commands with 150 ms fsyncs, one waited 60 s while later ones paid.

**Cause.** All waiters polled at the same rate.

**Fix.** The delay halves every 4 s of waiting. That is no queue: a queue in a second lock would let a suspended waiter block all others.

**Cost.** A process that has waited for 28 s polls about 6,000 times per second.

**Test.** `longest_waiter_polls_more_often_than_thirty_later_ones_together`.
