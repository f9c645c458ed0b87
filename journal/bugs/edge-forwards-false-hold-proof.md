# One gateway's false proofs of holds stopped payments at an edge

**Found by.** Model testers who wrote none of the product: `leads/edge_forwards_false_hold_proof`.

**How it showed.** `transfer`, `balance` and `hold show` failed although the other gateway was honest.

**Cause.** The edge did not verify those three routes.

**Fix.** It verifies their paths, certificate and age, as for accounts.

**Cost.** A few hashes per request.

**Test.** `edge_hides_false_proofs_of_governance_and_holds`.
