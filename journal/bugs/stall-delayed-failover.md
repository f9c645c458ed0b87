# After a stall, terminals stayed for half a minute at gateways that were cut off

- **Found by:** a model tester who wrote none of the product; repro/open/overload, `stall_delays_terminal_failover`.
- **Symptom:** Payments were released 21 to 30 s after they were final. The limit is 14 s.
- **Cause:** One gateway was probed every 8 to 16 s, in turn, and a silent one held up the rest.
- **Fix:** Each gateway has its own probes, at least one per audit interval. An idle terminal's rate is unchanged.
- **Cost:** In a stall, a terminal with an open invoice sends each gateway a status request every 3 to 6 s.
- **Test:** `stalled_subscription_probes_each_gateway_without_waiting_for_another`, which timed out before.
