# A gateway that sent a byte every 3 s blocked the npm package

**Found by.** A model tester of the connectors.

**How it showed.** After 120 s the example terminal had printed nothing, and `settlePayment` had not returned.

**Cause.** The only timeout measured silence.

**Fix.** A response has 15 s in all, and the next page of receipts from that gateway is half as long. An implicit catch-up
and the audit of a payment also end their gateway's turn, and keep their progress.

**Cost.** Below 26 kbit/s, a full catch-up page fails until its time has doubled enough, up to 120 s. `settlePayment` tries each
gateway once even after `timeoutMs`.

**Test.** `verifier.test.js`: "leaves a gateway that sends a byte per second".
