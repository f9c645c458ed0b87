# A gateway skipped blocks after their only holder had restarted

**Found by.** A model tester of the sync.

**How it showed.** A gateway was downloading 130 blocks from an archive, which restarted. It then loaded a snapshot, and lacked
two thirds of the receipts.

**Cause.** The [second survey](sync-searched-for-pruned-blocks.md) ran within the same sync, which asks no peer that has failed.

**Fix.** A sync that has imported blocks ends if a holder has failed, so the next one asks it again.

**Cost.** None.

**Still open.** A holder that is silent in the next survey is skipped, as in 0.2.0, and the gateway lists the range as missing. A
paused holder and a lost one look alike, and a gateway that waited for a lost one would serve nothing. A longer timeout would only
move the limit. `receipt_sources` fills the range later.

**Test.** `gateway_continues_with_the_only_holder_after_its_timeout`. `known_issue_gateway_skips_the_blocks_of_a_paused_holder` is
expected to fail.
