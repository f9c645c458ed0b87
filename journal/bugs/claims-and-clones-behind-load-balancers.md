# Load balancers hid clones and claims, and two claims had the wrong effect

- **Found by:** model testers of the clients and of the operator's tools. The first was in 0.4.0 too, which detected no clone.
- **Cost:** The first payment of a process waits for 31 more requests per URL, eight at a time. A bridge, and a terminal with a token, send as many more
  at each start. A replaced terminal now stops, which became safe once [claims were authenticated](stranger-stopped-a-consumer.md).
- **Measured** with `compare_payment_delay.py`, as a debug build against a release build without this fix, on loopback on an overloaded machine: in four
  runs, the first payment was reported 17, 33, 23 and 214 ms later, and the next two between -4 and 51 ms later. A real link adds four round trips to the first.
- **Still open:** The scripts of the second and third row use open gateways, so they still show their bugs: no claim counts there.
  A terminal that opens no invoice claims nothing, because it looks like a listing. So a successor that only takes captures does not
  stop its predecessor.
- **Rejected:** Waiting 5 s at a start for a failing gateway if the others are of 0.4.0. It was built, and delayed every start beside a spare gateway
  that is down. A later reply is applied anyway.

| script | cause | fix | test |
|---|---|---|---|
| `clones_behind_load_balancer_pay_twice` | Each clone's connection stayed at its own backend. | The first payment samples all backends. | `new_clone_behind_a_load_balancer_asks_all_its_backends_before_its_first_payment` |
| `claim_is_missed_behind_load_balancer` | The check asked one backend, which had missed the claim. | It samples them. | `claim_is_found_at_any_backend_of_a_load_balancer` |
| `replaced_terminal_releases_captures_again` | A replaced terminal parked only the payments of invoices. | It stops, as a bridge does. | `replaced_till_stops_and_then_parks_the_payments_of_its_open_invoices` |
| `sink_is_refused_after_its_own_takeover`, `sink_refused_after_gateway_restore` | The sink took its predecessor's claim, at a gateway that had missed its own, for a successor's. | Its own claim at any gateway counts, and each claim names its first payment. | `claim_of_its_predecessor_at_a_gateway_that_missed_the_takeover_refuses_no_sink` |
