# A segment of another fork counted as archived

**Found by.** A model tester who wrote none of the product: `fork_procedure_loses_archived_receipts`.

**How it showed.** A gateway of the abandoned chain uploaded a segment first. The continuing chain's gateways reported nothing, and pruned the only copy of their receipts.

**Cause.** A span counted as archived if its marker existed. Only a look-up compared it with a header.

**Fix.** Before a gateway prunes heights, it checks their span against its own header: one bucket of the index, whose checksum covers the last block's hash, or the last block of a
segment. A failure is reported, and holds the pruning there. The documented step after a fork gave the chain an empty prefix, which hid all earlier receipts. It now replaces
only the fork's spans. No client has this code.

**Cost.** Two reads per span, and again after each start: about 3,600 for a day of blocks.

**Test.** `segment_of_another_fork_permits_no_pruning_until_it_is_replaced`, seen failing.
