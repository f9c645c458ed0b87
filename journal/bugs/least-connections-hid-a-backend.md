# The example load balancer hid a gateway from clients

- **Found by:** a model tester who wrote none of the product, with HAProxy and `deploy/haproxy.cfg`.
- **Symptom:** One of two gateways restarted, and 16 idle terminals moved to the other. A new terminal then reported a gap, an order with another deadline was paid twice, and a
  rolled-back bridge paid again, although the second gateway had the receipt and the position.
- **Cause:** A client [samples the backends](../load-balancers.md) with 32 requests, 8 at a time. The example had `balance leastconn`, which gives all of them to the gateway that has over 8 fewer connections.
- **Fix:** The example has `balance roundrobin`, and the manual no longer lists least connections. That also covers npm, C and the relayer.
- **Cost:** After a restart, the terminals' connections become even more slowly.
- **Open:** An operator's own balancer can still have affinity or least connections. No client can detect that: a balancer that always picks one backend sends the same bytes as that
  backend alone, whose denial must count. Holding the samples open only outweighs 32 connections.
- **Tests:** `haproxy_example_reaches_the_backend_that_has_most_connections`, which fails with `leastconn`; `known_issue_balancer_with_affinity_hides_a_backend`.
