# Slow subscribers pinned gigabytes of proofs

**Found by.** Model testers who wrote none of the product: `gateways/slow_subscribers_pin_deliveries`.

**How it showed.** 20 subscribers of two busy streams took 1.8 GiB.

**Cause.** Queues were limited to 8 blocks, not in bytes.

**Fix.** The registry frees the oldest deliveries beyond `max_buffered_bytes`, and their subscribers replay. 40 subscribers now take 581 MiB.

**Cost.** One pass over the live deliveries per block, after its push.

**Test.** `slow_subscriber_holds_only_the_newest_deliveries_within_the_limit`.

**Wrong guesses and rejected options.** An entry in the socket buffers' pool per delivery would put that lock on the push path.
