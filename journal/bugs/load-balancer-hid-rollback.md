# A load balancer hid a rollback

- **Found by:** a model tester of [the published positions](holes-in-published-positions.md).
- **Symptom:** A rolled-back consumer repeated payments if its check reached another backend than its last positions had.
- **Cause:** One request for each URL.
- **Fix:** A URL that replies to the check gets 31 more requests on new connections, as for [pruned receipts](../load-balancers.md). Each reply
  postpones the check's deadline, up to 5 s, so that a slow link still samples.
- **Rejected:** Sampling before the first reply multiplies the load of an overloaded gateway by 32. Sampling each publication would do that to every
  payment. Replication between gateways needs a new message on the validators' mesh.
- **Cost:** 31 small requests for each URL and start. Behind an edge with a silent gateway, each takes 1 s, so a start takes up to 5 s.
- **Still open:** No reachable gateway has the position. Such a disk has the bytes and the replies of one that was offline, which must resume
  unattended (`known_issue_rollback_needs_a_gateway_with_the_position`).
- **Elsewhere:** The npm till and the C example have their own checks.
- **Test:** `rollback_is_detected_at_any_backend_of_a_load_balancer`.
