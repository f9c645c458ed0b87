# Eight announcements took 3 GiB of an edge

**Found by.** Model testers who wrote none of the product: `leads/announced_blocks_exhaust_edge_memory`.

**How it showed.** A gateway answered each download with endless zeros.

**Cause.** Only their number was limited, and each could have 1 GiB.

**Fix.** Uncertified blocks have 32 MiB each and 128 MiB per gateway, a forgotten download is cancelled, and at most 600,000 receipts are encoded in
advance. The case now peaks at 291 MiB.

**Cost.** A block above 32 MiB is downloaded after its certificate, which delays its pushes by that download.

**Test.** `announced_blocks_of_one_gateway_share_a_memory_budget`.
