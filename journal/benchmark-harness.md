# Gray failures, cheap load and old chains in the benchmark

## Where a fault is injected

| option | verdict |
|---|---|
| `tc` and cgroups | they need privileges, and the development machine's kernel has no `netem` |
| hooks in the node's `[testing]` section | chosen for delays, caps, fsync, clocks and proposals: one fault file works on one machine and on many |
| SIGSTOP and SIGCONT by measured CPU time | chosen for `limit_cpu`. With 10 ms ticks and 0.1 cores, it gives the pattern of a cgroup's quota |

Loss on TCP and cellular links have no hook, so they need separate machines. There `--external-delays` gives each load shard only the
senders of its region. Otherwise the largest sender would reach all gateways, and escape its per-gateway limit.

A clock that is shifted at run time has no effect for up to 60 s, by design. So a fault at height 0 applies before the first start.

**A wrong result.** One run had 70 unresolved transfers and 95,000 resubmissions. A load shard had started while the previous run's gateway
still had the address, took its height as `from_height`, and so found nothing. The shard now checks the chain ID.

## Signing

At 100,000/s the load generator used 44 µs per transfer, most of it in scalar multiplications: 22 cores for 500,000/s. Signing
ahead would need 5 GB a minute. Consecutive nonces turn the multiplication into an addition, and one inversion serves 256 points. They
reveal the keys, which are public anyway, and a verifier does the same work. Accounts above the first million get consecutive secret
scalars for the same reason: ten million took 130 core-seconds on every machine, before every run. A cache of the addresses was
rejected, because it is 320 MB that every machine needs.

## Terminals that are three days behind

A real cluster would need three days, so the catch-up had been measured against a gateway without load, and the load with terminals
that were one term behind. `--past-epochs` generates the chain, and the nodes continue it. Two things were needed:

- The validators import a watermark, because a vote of their own in the log that the signer file lacks fences them.
- The chain must end at a term's root. The first attempt ended three blocks later and never moved: without the certificate of the last
  round, a validator is in the term's first round, whose parent is below the final block.
