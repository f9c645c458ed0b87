# A certified block was lost with two logs, and the chain halted

- **Found by:** a model tester of the core.
- **Symptom:** Two of four validators and the gateway had an fsync of 200 ms. All were killed just after a certificate, and the two
  fast validators kept only `signer/`. Every node was then `ready`, and no block followed.
- **Cause:** The [earlier fix](lost-logs-with-intact-signers-halt-chain.md) kept the certificate beside the watermark, but not its
  block. An ack leaves before its block is stored, so no other disk had it. Two seats could not enter round r + 1, nor sign in r.
- **Fix:** A validator also writes each unfinalized block to `signer/record-block-N`, concurrently with the log and before the
  watermark. A few files are reused.
- **Cost:** A validator writes each block below 1 MiB twice, and [links a larger one](../slot-critical-path.md#writes), concurrently with the log's fsync. Blocks from a sync are not copied.
- **Test:** `chain_continues_from_a_certified_block_that_only_a_lost_log_held`.
- **Wrong guesses:** The first attempt sent an ack only after its block's write, which needs no second copy. In the simulator's `clean`
  scenario it cost 3 ms of commit latency and no finality latency (one seed). But with an fsync of 2 s on every node, nothing became
  final in 45 s, even with the round's timeout extended by that wait. It also fails if every signer of the certificate loses its log.
