# Testing the upgrades from released binaries

From 0.6.0, only the previous release runs in this test, and [the earlier ones are fixtures](end-of-old-programs.md).

## Problem

The simulator starts version 2 from generated version 1 states. It cannot show that the files of a real 0.1.0 node open, or that
terminals which cannot be updated survive the outage.

## Options

- **Committed data directories.** They pin the formats, and a test uses them for that. But they hold one moment, and no running client.
- **The released binary, built from the git history** (chosen). `scripts/check-upgrade` lets it create a chain of four seats and two gateways, with a swap
  in every term. Its payers pay its terminal, its bridge and its npm package's example throughout. The nodes stop in random order within a slot, and
  the current binary starts on their files. It costs CI one more build.

The test compares the traces of both binaries: one block per height, no final block lost, no slashable pair across the upgrade, no fence, and a lag of
at most 3 after the window. Each consumer must act on every payment once and in order.

## Result

`UPGRADE_SEEDS=0..16 UPGRADE_SLOT_MS=750`: each combination of SIGKILL or SIGTERM, at a handoff or anywhere in a term, with or without an
absent seat, twice. Debug build, on a machine with a load average of 40 to 200. The pause runs from the start of a gateway's new process to its
first new final block.

All 16 cases passed. The pause was 3.3 to 5.7 s, with a median of 3.9 s. The largest lag was 3 in all but one case,
where it was 4 and the pause the longest. Eight further cases with 250 ms slots and a later build paused for 0.9 to 1.5 s, with a lag of at most 4.

## Later releases

A chain of 0.2.0 or 0.3.0 is upgraded one node at a time, and then switches to each later protocol version. With 0.3.0, two outdated standbys beside four seats must
delay the switch, and one must not. A vote key also runs in both binaries at once, among seats of both.

The cases mostly wait. On 4 cores of a busy machine, the three releases took 76, 205 and 243 s, with 411 s of CPU time together. So the script runs the releases
concurrently, and from 8 cores three tests of each.

## A race at the start

CI failed once on f72f3523, because the bridge of 0.2.0 had exited: "this database is new or a copy, and the lane has older payments". The test started each consumer and
its payer together. The bridge needed 90 ms to create its database, and the first payment was in a block whose timestamp was not later. Refusing that lane is the documented behaviour.

104 repetitions, up to 28 at once and most beside heavy disk writes, did not reproduce it. A wrapper that delays the start of `bridge` and `terminal` by 1 s did at the first attempt, and also failed
`compound_receipts`. Both pass with that wrapper now that the tests wait for each consumer's `current` event. A failure also prints the consumer's standard error.
Passing `--first-sequence 1` would have avoided the wait, but would no longer test a default start.
