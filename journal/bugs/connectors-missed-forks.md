# npm and the C example acted on one fork while they could see the other

- **Found by:** A model, by comparing them with [the Rust fix](queries-compared-no-gateways.md), and the known issue `distant_headers_of_two_forks`.
- **Symptom:** The npm payer reported `paid` or `expired` from whichever fork answered. The watcher missed a fork with other validators, and compared no page that
  filled a gap. The example missed a shorter fork. Both followed a new gateway onto a fork that was over two blocks ahead.
- **Cause:** Only the watcher compared, only the client's finalized block, and only with the client's own sets. A proof has no path to the client's earlier block.
- **Fix:** npm compares the block of each result, page and hold outcome. A proof that its sets refuse is verified by a new client that follows only that gateway,
  and `compare_claims` freezes with both. The example compares a shorter chain's head. Both ask a gateway that they start to follow for their own last block.
- **Cost:** With several gateways, one more round trip per npm result, three if another gateway is a block behind, and 0.5 s once for a silent one. One request
  per change of gateway. On a loaded local cluster with two gateways, three alternating runs of 15 payments had medians of 1,347 to 1,488 ms before and 1,253 to
  1,372 ms after, and maxima of 1,821 and 1,628 ms. That cluster has no round trip to speak of.
- **Limit:** The example has no second client, so it misses a fork that has elected other sets. It never accepts that fork's proofs. A program that calls only the
  verifier must ask for its earlier block itself.
- **Tests:** `verifier.test.js`: "a payer reports no result ...", "a watcher freezes if its only gateway ...", and the control "a payer needs no answer of a spare
  gateway". `crates/tilbury-c/tests/check-forks.js`.
- **Relayer:** It compares every gateway with the contract's block in each step.
