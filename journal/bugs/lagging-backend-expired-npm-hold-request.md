# A lagging backend made npm report a placed hold as expired

- **Found by:** A model tester, by reading. It was reproduced with a scripted client.
- **Symptom:** On restricted gateways behind a load balancer, `waitForHold` returned `expired` for an open hold.
- **Cause:** One backend proved a block after the expiry, and the [refusal](restricted-npm-hold-request-never-expires.md) came from another, which lacked the placement.
- **Fix:** As in Rust, a refusal counts only with a denial of the terms receipt that reaches that block's parent, or with the hold's end receipt.
- **Cost:** One more request per refusal after the expiry.
- **Test:** `restricted-hold.test.js`, of which two cases failed before.
- **Elsewhere:** C concludes nothing from a refusal, and the relayer reads no holds.
