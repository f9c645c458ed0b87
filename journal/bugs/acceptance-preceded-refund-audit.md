# `--accept` did not wait for an audit

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** A payment could be accepted right after its refund, and on an idle or stopped till much later.
- **Cause:** The command used whatever the last audit had found.
- **Fix:** It requests an audit of a block after its own start, and refuses unless that audit and its search complete. For a stopped
  terminal it searches itself, at the gateways of that terminal's last start.
- **Cost:** An acceptance takes about two seconds, and needs a gateway. The blocking `Checkout::accept_payments` cannot wait, and
  requires an audit of the last 10 s instead.
- **Test:** `payment_is_not_accepted_right_after_its_refund`, `payment_is_not_accepted_without_a_current_audit`.
- **Wrong guess:** The first fix fell back to an audit of the last 10 s when none came. A model tester cut the gateway off, refunded
  and accepted within that time.
