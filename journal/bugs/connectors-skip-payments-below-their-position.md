# The npm watcher and the C example skipped payments below a position that was too high

**Found by.** A model that tried each bug of the Rust terminal on the connectors.

**How it showed.** With a first sequence number above the lane's, or a state of a longer fork, both ran without a message and
ignored the next payments. A till would have let their invoices expire.

**Cause.** An audit tested only whether the lane had more payments than were processed.

**Fix.** Both stop if a block counts fewer. That block must follow their start and every block that they have verified,
because an account proof omits the payments of its own block.

**Cost.** Payments that reached the position early needed [another fix](npm-refuted-position-skipped-payment.md). A new client whose clock is behind stops
wrongly if all its gateways lag, and its message names that cause.

**Test.** `till.test.js`: "a till stops on a chain that has fewer payments" and "a lagging gateway does not stop a new client";
`scripts/check-c-library`.

**Wrong guess.** The first fix stopped on one gateway's word. A model tester ended both programs with a slow clock and a lagging
first gateway. They now ask every other gateway first.
