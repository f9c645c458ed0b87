# After a quota fell, long keys blocked every sale

**Found by** a model tester who wrote none of the product: `added_asset_lets_long_keys_block_sales`, in this round.

**How it showed.** `authority add-asset` lowered the other assets' shares, and keys of under 15 minutes were refused.

**Cause.** Long entries above the new quota counted against the allowance for short ones.

**Fix.** From version 5, at most `quota` long entries count.

**Cost.** The table can exceed its nominal size by a fifth more, until those entries expire. Open holds above a lowered quota still block new holds.

**Test.** `long_keys_above_a_lowered_quota_block_no_short_key`.
