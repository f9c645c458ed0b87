# A rollback of the whole disk repeats payouts

- **Found by:** the project's own records, and again by a model tester who wrote none of the product (`open/limits/rolled_back_bridge_pays_twice`,
  `open/limits/rolled_back_terminal_releases_twice`).
- **Symptom:** After a return to a snapshot, a bridge paid 1, 2, 3, 2, 3.
- **Cause:** Its state and its inputs equalled those of a consumer that lost power at the snapshot.
- **Fix:** Another input: [a signed position at the gateways](../published-positions.md).
- **Wrong turns:** This entry used to say that no fix is possible, because a consumer has no key and trusts no gateway. It needs neither an account
  key nor trust: a record signed with a secret of its own can be withheld, but not forged.
- **Cost:** One SQLite commit and one round trip before each group of payments, and database format 5. Without a gateway that has the position, the
  bug remains.
- **Tests:** `gateway_reveals_a_rollback_of_the_database_and_both_markers`, the module `published_positions`, the guard `PublishedPosition` of the
  model, and `known_issue_rollback_needs_a_gateway_with_the_position`.
