# The duration of CI

## Problem

`.ci/run` took 35 minutes on 32 cores, and mostly waited. Cargo runs one test executable at a time, and six more sequential steps followed. A sample of 12 `operations`
tests took 248 s for 78 s of CPU time.

## Options

| option | result |
|---|---|
| nextest | Not built. It starts a process per test, but `client_commands` shares one cluster through a static, and `cluster` limits its clusters through another. Contributors would also have to install it. |
| Every executable and script at once | 14 tests failed, on a machine that also compiled: the load average passed 600, and tasks waited for I/O 85% of the time. `storage` took 221 s. One failure was a real race in a test. Another test hung, because its timeout covered each event and not the loop. |
| Test data on tmpfs | Not tried. It would take fsync out of the tests. |
| **One stream of tests with deadlines, and all computation beside it at nice 19** | 712 s in a fresh clone, with the system packages installed, beside three other builds at first. |

In that run the library tests ran together, and then the three cluster executables in turn: 34, 62 and 125 s. `scripts/run-tests` took 284 s. In the next run a network test
that orders messages by a delay of 50 ms failed beside about 30 other executables, so the libraries with sockets now run in turn too. Clippy has its own profile,
and so its own lock. The three releases share one target directory, so their dependencies compile once.

The run is now bound by CPU time: the simulation ended after 699 s, and the programs after 702 s. The next gain is in the builds of the releases (380 s at low priority)
and of the whole command line for the simulator.

A fuzz target's limit rose from 10 to 30 s, because it now shares the machine.

## The clients' crates

`tilbury-client` held five programs. Directories alone would have kept its Rust paths, but the gateway and the relayer would still link SQLite and the spreadsheet reader,
and every edit would rebuild all five. So the payer, payment files and consumers became crates. The state, the signer and the receipt store became directories, because
nothing else links them yet.

## Races

CI failed twice on a race that local runs had never shown. Repetition did not reproduce [the second](upgrade-test.md#a-race-at-the-start), and one delayed start did. So every suite with processes or sockets
then ran under a preloaded library that delays some process starts, thread starts and fsyncs. Delaying one named process found more than random delays did.

| race | failures before | after |
|---|--:|--:|
| An archive started after its peers had pruned block 1 | 4 of 21 | 0 of 20 |
| A test paused the only gateway that its edge followed yet | 19 of 113 | 0 of 303 |
| A slow first sample stayed the estimate of a round trip | 29 of 121 | 0 of 180 |
| A stall between two queued messages reordered them; these counts include the previous test | 101 of 566 | 0 of 601 |
| A payer that should crash recorded its receipt first | 4 of 426 | 0 of 430 |
| A payer's check before signing asked a gateway that trailed | 6 | 0 of 6 |

Nine more were seen once, or found by reading. Most acted on a process that was started and not yet ready. A later CI run found one that the delays of 20 ms in
thread starts had missed: the test of the CPU limiter also counted the time before the limiter's thread ran.

At load averages of 200 to 600, dozens of tests exceed a stated time limit. Those limits are unchanged, and not every such failure was diagnosed. Four fork tests then see a payout before the freeze:
they set `min_gateway_count` to 1, with which a gateway that is silent for 10 s is skipped. Three observations remain open:

- In one run, the clients of three tests made no progress for 14 to 20 s while their chains kept finalizing.
- An edge answered `pruned` or `unknown`, and not a retryable error, apparently while the feed of the only gateway with that receipt was late.
- A validator that pauses for longer than its lease while a second process has its key stays fenced, as does that process.

## Release 0.6.0

A run of 0.5.0 took 24 minutes. CI now builds [one release instead of four](end-of-old-programs.md), and runs 12 upgrade tests instead of one set per release.
Their gain was not measured alone. The longest chain is `scripts/check-programs`: the build, the libraries with sockets in turn, the three cluster executables in turn, the tests with
external servers, the upgrades and the checked history. Overlapping those needs their time limits to leave the tests, so the order is unchanged.

One run with a partly filled target directory, beside other builds, took 978 s. Three of its steps failed, so it is no result for a fresh clone.

| step of that chain | seconds |
|---|--:|
| builds | 143 |
| tests with sockets: the libraries 144, `client_commands` 100, `cluster` 71, `operations` 128 | 457 |
| beside them, at low priority: the build of 0.5.0, which ended that step | 485 |
| tests with external servers | 165 |
| upgrades | 65 |
| the checked history | 120 |

The random simulations ended after 885 s, so shortening only that chain would gain at most 93 s.
