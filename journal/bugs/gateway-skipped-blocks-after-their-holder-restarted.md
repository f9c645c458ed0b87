# A gateway skipped blocks after their only holder had restarted

**Found by.** A model tester of the sync.

**How it showed.** A gateway was downloading 130 blocks from an archive, which restarted. It then loaded a snapshot, and lacked
two thirds of the receipts.

**Cause.** The [second survey](sync-searched-for-pruned-blocks.md) ran within the same sync, which asks no peer that has failed.

**Fix.** A sync that has imported blocks ends if a holder has failed, so the next one asks it again.

**Cost.** None.

**A silent holder.** One that is silent in the next survey is still skipped. A paused holder and a lost one look alike, and a gateway that
waited for a lost one would serve nothing. The gateway [imports those receipts later](../skipped-history.md).

**Test.** `gateway_continues_with_the_only_holder_after_its_timeout` and `gateway_does_not_wait_for_a_silent_holder`.
