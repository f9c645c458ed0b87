# After a restart of all nodes, every seat refused the signal that completes a version switch

- **Found by:** the simulator's seeds 381, 599, 761, 1039 and 1291, which exceeded P4's 3 s.
- **Cause:** A node derives its [restrictions on proposers](../version-switch.md) from its peers' handshakes, and did so once, when it executed the parent.
  A restarted node executes its stored blocks before any handshake, so every other seat counted as outdated. A proposer builds its block later, with current
  versions, and gave the signal. Every seat then refused every proposal, its own too, until the round timed out after `16 T`.
- **Fix:** While a block has restrictions, each connection and disconnection computes them again.
- **Not built:** Counting a seat without a handshake as upgraded would let a seat ack the premature signal that the restrictions exist to refuse.
- **Test:** `restart_of_all_nodes_does_not_make_upgraded_seats_look_outdated` runs those seeds.
