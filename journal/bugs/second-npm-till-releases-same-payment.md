# Two npm tills on one lane released goods for one payment

- **Found by:** the project's own known issues. [Rust had it too](second-till-releases-same-payment.md).
- **Symptom:** Both released a capture, and an invoice whose reference both had opened.
- **Cause:** A new till ignored the gateways' report of another consumer, because a till that has lost its records gets the same report.
- **Fix:** A till that gets this report at its first check stores it. It then parks what another till can release too, and refuses references of the
  caller. `replacesOtherTill` ends that.
- **Rejected:** Stopping, as Rust does. A browser till without storage would stop at its second start, although its generated references are safe.
- **Cost:** A till that has lost its records needs the option for captures and for its own references. A stranger on an open gateway can cause
  the same. A first start sends 31 more requests per URL, in four round trips. Two tills that start at the same moment can both need the option.
- **Still open:** Nothing reports the first till if the gateways are of 0.4.0. A till that has run before ignores the report, which anyone can cause
  (`known_issue_two_npm_tills_release_one_payment`).
- **Tests:** `till-rollback.test.js`: "the second till of a lane ..." and "a second till that stops ...", which failed before. The scripted lane passes the option unless a
  test overrides it, because the other tests open invoices before any time has passed.
- **A regression:** A model tester opened an invoice before the check had answered, whose payment was then parked. The caller's reference now waits up to 5 s
  for that check ("a new till refuses the caller's reference at once ...", which failed before). With no gateway at the first start, that payment is still parked.
