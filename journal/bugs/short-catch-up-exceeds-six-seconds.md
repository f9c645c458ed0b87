# A short catch-up could exceed 6 s

**Found by.** The simulator, in 7 of 100,000 fresh seeds at f9cb0b1.

**How it showed.** A node had not caught up after the simulator's 6 s. Six seeds needed 6.1 to 6.9 s, and one with four
withholding seats 10.6 s. P4 allows 60 s.

**Cause.** Up to 30 serial round trips. Five seeds have gateways whose peers keep only a few blocks, and one has a validator that downloaded
48 blocks of short terms.

**Fix.** The requests are [pipelined](../catch-up-round-trips.md). The limit is unchanged.

**Cost.** A gateway that needs a snapshot may skip 8 more blocks for each of two choices: among a peer's snapshots, and among peers.

**Test.** `short_catch_up_takes_at_most_6_s`.

**Wrong guesses.** That the gateway's wait for a holder had to become shorter.
