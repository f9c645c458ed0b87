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
