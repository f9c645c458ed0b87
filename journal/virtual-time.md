# The SDK's tests in virtual time

## The problem

Only 5 of 592 asynchronous tests paused Tokio's clock. The others waited for real timeouts on real sockets, so a busy machine could fail them. Even the seeded
model of the queries used sockets and the wall clock. Several tests had grown workarounds: timeouts of 60 s that no user has, and a loop that repeated its
submission because "a loaded machine can make the second gateway look slow".

Pausing the clock alone does not work. It jumps whenever no task is ready, also while an answer is in the kernel or on a mock's own thread.

## Options

| Option | Result |
|---|---|
| A trait for `Gateway`, with a mock at the level of typed requests | Not built. It would skip redirects, throttling, size limits, connection reuse and the WebSocket handshake, which the tests of load balancers need. |
| A connector for reqwest | Impossible: its connection type is sealed, so a layer can wrap a connection but not supply one. |
| Turmoil or madsim | Not built. Both need every socket type of the HTTP client replaced, which reqwest does not allow either. |
| A client without I/O, as the node has | The best design, and a rewrite of 9,000 lines. The transport below does not prevent it. |
| **hyper's HTTP/1.1 connection on an in-memory stream, for one reserved loopback address** | Chosen. One branch in `Gateway`, behind a feature that only tests enable. A URL selects it, so no constructor changes. |

A test opts in with `start_paused = true` alone. The mocks and the SDK's clocks detect the paused clock. A second switch could have been forgotten, and the test would then
fail by a timeout with no hint of the cause.

## What went wrong

- **A link needs a delay.** Two mock faults send without a pause. Without a delay some task is always ready, and the clock would never reach the client's timeout. Each direction
  therefore carries 8 KB per millisecond. `endless_heartbeats_do_not_postpone_the_audit_deadline` is still the slowest test, with 8 s of CPU time.
- **The HTTP server writes the real date,** against which a virtual clock looks wrong. The mock server writes the virtual one.
- **One test looped for ever.** It created chains until the wall clock gave one another genesis time.

## Result

91 of the suite's 93 tests need no socket; TLS and HAProxy do. No assertion changed. On 3 cores of a machine with a load average of 50 to 100, the suite took
10.9 and 8.8 s, and all but three tests took under 1 s each.

The runs are independent of the machine's load, but not repeatable bit for bit: jitter and `select!` still use unseeded randomness.

## One query and one table

Twelve places of the SDK built their own set of concurrent requests, with three different combinators. They now call `GatewayPool::query_gateways`.
We had planned the policies `First`, `Majority` and `All` as an argument. No caller needs a majority in one round, and four stop by a rule of their own, such as a proven
conflict. So it returns a stream, with a method for the first success and one for all answers. Searches and the stall monitor start each request at its own time, and keep their loops.

The time constants are in `timeouts.rs`, with unchanged values. We had planned a struct of settings. Callers vary only six of them, which the existing configurations
already hold, and virtual time removes the tests' reason to shorten the others.

## The simulator's protocol version

Only 560 of CI's 2,000 random simulations reached version 5, and 1,099 ended on version 2. Each version had been added as a further draw, so that old seeds kept their scenarios.
Regression seeds now have their own generator, and the default follows `LATEST_PROTOCOL_VERSION`: 80% start with it, and 10% switch to it.

In the seeds 200 to 1,999, 47,240 of 59,555 final blocks had version 6. One seed failed, 407. A Byzantine seat of five forged a signal while another seat was outdated, and the check
had counted the forger as unable to signal. That exceeds the assumed third, so the check changed. The simulator still detected all 23 of its mutations.

## The consumer's tests

51 of them moved unchanged. Those with a webhook, a second thread or a proxy on sockets stay in real time. So do the tests of group commits, which need one write of
over 8 KB to arrive at once.

Virtual time also exposed a test that failed in 2 of 6 real runs. `counter_below_the_cursor_in_a_later_block_stops_a_consumer` needed a block to arrive between a catch-up and
the first audit. It now appends that block itself, and also requires that the audit before it passes.

## The tests that stay in real time

The tests of the gateway and the edge have no mock gateway. They run the real servers, which start their own runtimes, and block threads on files. A paused clock belongs to one
runtime with one thread, and would jump while those work. The relayer's tests have a mock gateway, but they need an EVM node in another process. None of them was moved.
The two that failed on a starved machine have [a reproduction](bugs/unexplained-failures-under-overload.md#a-pause-of-the-process-reproduces-both), and
[a fix in the gateway](bugs/unexplained-failures-under-overload.md#timeouts-that-a-pause-does-not-use-up).
