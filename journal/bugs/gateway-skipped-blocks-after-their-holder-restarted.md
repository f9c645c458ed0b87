# A gateway skipped blocks after their only holder had restarted

**Found by.** A model tester of the sync.

**How it showed.** A gateway was downloading 130 blocks from an archive, which restarted. It then loaded a snapshot, and lacked
two thirds of the receipts.

**Cause.** The [second survey](sync-searched-for-pruned-blocks.md) ran within the same sync, which asks no peer that has failed.

**Fix.** A sync that has imported blocks ends if a holder has failed, so the next one asks it again.

**Cost.** None. A holder that is still down in the next sync is skipped, as in 0.2.0, and the gateway lists the range as missing.

**Test.** `gateway_continues_with_the_only_holder_after_its_timeout`.
