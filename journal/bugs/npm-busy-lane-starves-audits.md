# A busy lane suppressed the audits of the npm watcher

**Found by.** A model tester of the connectors.

**How it showed.** With two payments per second, an invoice with a 10 s expiry was `unknown` after 75 s, and a gateway that
served one payment per 3 s was never left.

**Cause.** The watcher read pages until one was empty before it checked its audit.

**Fix.** It reads up to the audit's counter, and then yields the audit. It leaves a gateway that serves short pages below
that counter, or needs 30 s to reach it.

**Cost.** A long backlog on a slow link changes the gateway every 30 s.

**Test.** `till.test.js`: "a busy lane is audited on a slow link".
