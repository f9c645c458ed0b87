# One status made an edge allocate 2.6 GiB

**Found by.** Model testers who wrote none of the product: `leads/status_ranges_exhaust_edge_memory`.

**How it showed.** 13,000 equal ranges were intersected with themselves.

**Cause.** The product of two lists is small only if each is disjoint, which nothing checked.

**Fix.** A feed with misplaced ranges is closed, and the intersection visits only overlapping pairs.

**Cost.** None.

**Test.** `invalid_ranges_of_a_status_are_refused`.
