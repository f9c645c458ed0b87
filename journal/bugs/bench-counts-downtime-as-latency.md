# `bench` counted a gateway's downtime as latency

- **Found by:** the soak ([soak.md](../soak.md); J69, J78), in which one of two gateways was down for 20 s.
- **How it showed:** The p99 of `without_terminal` was 18.2 s and that of `failover_ms` 19.0 s, although no payment took more than 9.3 s.
- **Cause:** The median of two gateways was the later one. And each new invoice opens a second connection, which tried the dead gateway. That refusal counted as the start of a failover,
  which is timed from the fault. The second cause is from reading; the soak was not repeated.
- **Fix:** The lower median. A failover starts only when a subscribed connection ends.
- **Wrong guess:** That a terminal waited for its next audit, which is 45 minutes away on a standing connection. Every new connection starts with one.
- **Cost:** None. With an even number of gateways, `finality_ms` is not comparable with earlier reports.
- **Test:** `gateway_that_was_down_does_not_set_the_median`, `only_the_loss_of_a_subscribed_connection_is_a_failover`.
