# A validator that was behind under load stayed behind

**Found by.** The project's own measurements. A model tester of stress reproduced it, and found the cause.

**How it showed.** At 15,000 transfers/s, a validator with a 55 Mbit/s link was 14 to 24 blocks behind 60 s after a restart. After
a pause of 5 s in a tenfold burst, one trailed for over 42 s.

**Cause.** The node received most batches two or three times: by gossip, by consensus fetches, and by the sync. Each import
dropped the fetched batches, and the fetches displaced the gossip.

**Fix.** Consensus fetches nothing while a sync runs and a verified attestation is more than 3 blocks ahead. It fetches again
after a sync that finalized nothing, so a false claim stops nothing. The sync looks each digest up in the mempool, and requests
only the missing ranges, at most 8 per block. When the mempool holds over 4,096 transactions, a block is requested without batches
first.

**Cost.** One more round trip per range of blocks on a loaded node. In one run each on a busy machine, the first case caught up
after 8.2 s, and the second trailed for 8.6 s.

**Test.** `batches_that_the_mempool_holds_are_not_downloaded`, and `validator_with_a_narrow_link_catches_up_under_load` in the
simulator.
