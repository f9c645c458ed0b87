# `--accept` did not wait for an audit

- **Found by:** a model tester of terminals and the bridge, as an unconfirmed lead.
- **Symptom:** A payment could be accepted right after its refund, and on an idle or stopped till much later.
- **Cause:** The command used whatever the last audit had found.
- **Fix:** It requests an audit of a block after its own start, and waits for it and for the search. Without any proof of the last
  10 s, it refuses.
- **Cost:** An acceptance takes about two seconds. A terminal that stopped or lost its gateways within the last 10 s can still miss a refund of those
  seconds.
- **Test:** `payment_is_not_accepted_right_after_its_refund`, `payment_is_not_accepted_without_a_current_audit`.
