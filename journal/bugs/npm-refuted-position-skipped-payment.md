# The npm watcher and the C example skipped a payment that reached a position that was too high

- **Found by:** a model tester of the clients.
- **Symptom:** With `fromSequence` 2 on an empty lane and two honest gateways, a payment within 16 s was skipped without an exception.
  If the gateways were down at the start, so was any payment before their return.
- **Cause:** Any counter that had reached the position confirmed it, however late its block. The
  [Rust terminal](high-first-sequence-skipped-payment.md) had the same mistake.
- **Fix:** The payment before the position must precede the start. An account proof of an earlier block shows that, or else the
  payment's own receipt. The start is the latest of three times: that of the stored state's block, the local clock, and the newest
  final block plus one slot, the last two less the elapsed monotonic time. Until the position is proven, no payment and no audit is
  delivered, so a till expires no invoice and stores no new position.
- **Cost:** One more page of receipts at a start whose first audit takes over a second. The C example now needs one account proof
  before its first payment. As in Rust, the payment's existence suffices if no gateway serves it, and a restart with the same position
  is believed once that payment exists.
- **Open:** A clock that is ahead hides the payments within its error. The inputs are then those of a correct clock and a correct
  position behind [gateways that all lag](npm-till-accepts-behind-lagging-gateway.md). Ignoring the local clock would let the only gateway
  of a correctly configured client stop it.
- **Tests:** `till.test.js`: "a payment ... hides no position that is too high", "a new client with a correct position continues after
  ...", and "limit: a clock that is ahead hides a position that is too high". `scripts/check-c-library`.
- **Wrong guesses:** The first fix only audited more often, which shortened the race to 5 s. Its test passed without it, because the
  scripted chain had a new block at every request. The test of the remainder paid in a block from before the start, which is a
  correct position.
