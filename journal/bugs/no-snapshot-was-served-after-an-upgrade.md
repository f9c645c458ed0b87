# No snapshot was served after an upgrade

After all nodes had upgraded from 0.3.0, they held only snapshots of format 1, which have no chunks, and wrote the next after up to 1,000 blocks.
If they had pruned their first blocks, a wiped node waited that long.

A node that loads such a snapshot now writes a new one at its next final block, without the usual delay. The heights differ between nodes until the next multiple of the
interval, so such a download can have only one holder. Converting the old snapshot would not help, because 0.3.0 also chose its own heights.
