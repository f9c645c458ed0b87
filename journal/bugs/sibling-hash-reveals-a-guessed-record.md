# Open: a proof has the unsalted hash of another account's record

**Found by.** A model tester: `gateways/sibling_hash_reveals_chosen_balance`. Its test is `known_issue_sibling_hash_is_that_of_a_foreign_record`.

**Cause.** A leaf is the hash of an address, balances and counters. All can be guessed, and a neighbour's proof has that hash.

**No server can fix it.** The header fixes the root. Unless SHA-256 has a collision, an account has one path to that root, and every released verifier needs all its siblings. So a server
can only send the hash or refuse the proof. Terminals audit with that proof, and payers sign nothing without it.

| attempt | result |
|---|---|
| Refuse a proof in which a sibling is one foreign leaf | In simulated trees of 1,000 and 100,000 random paths, that refuses 81% of the accounts. A sibling of two leaves can be guessed too. |
| Refuse only a chosen neighbour | It shares only a few bits more with its target than a random one, so no server can recognize it. |

**A new protocol version could, and none was built.** It needs a secret in the state that validators share and customers never see.

| design | obstacle |
|---|---|
| The salt is the counter of a reserved lane | A subscription to all lanes audits every counter of the record, so those of 0.4.0 would report its receipts as withheld. |
| Each leaf is paired with a secret dummy account | By reading, released verifiers accept it, because they only hash a path. It adds two hashes to every account update, and changes the tree, its snapshots and its activation. That was too large to test in the time left. |
