# The C terminal never left a gateway that claimed a later set

**Found by.** A model tester of the connectors.

**How it showed.** With empty pages and a false signing term in each account proof, it made 350 catch-ups in 90 s, and
printed no payment.

**Cause.** Any successful catch-up counted as a healthy gateway.

**Fix.** A catch-up must raise `known_term` and end at a recent block. A response, a catch-up and a backlog each have 30 s.

**Cost.** None.

**Test.** `scripts/check-c-library`, with `withholding-gateway.js`.
