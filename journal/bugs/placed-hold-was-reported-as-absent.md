# A hold whose placement was proven was reported as absent

**Found by.** Reading `search_hold`. A model tester then showed it with two honest gateways: one was unreachable for 3.5 s, and the token for the other lacked the account.

**How it showed.** A restricted backend that lacked a new hold refused its proof, and another backend served the receipt of its placement. The result was "no such hold".

**Cause.** The search for the terms receipt only looked for `Unknown`, and dropped `Found`.

**Fix.** A placement without an open hold or an end is `Unknown`.

**Test.** `hold_with_a_proven_placement_is_not_absent`.
