# A quote that is signed after a stale audit executes twice

**Found by.** The order model, seed 204.

**How it shows.** Two quotes of one order executed.

**Cause.** The audit preceded the first execution, and the second quote stayed valid after the ledger had forgotten that key.

**Fix.** No quote is signed that outlives the keys which its history cannot show.

**Cost.** A lagging gateway delays the acceptance.

**Test.** The random schedules of `model/orders.rs`, which include that seed.
