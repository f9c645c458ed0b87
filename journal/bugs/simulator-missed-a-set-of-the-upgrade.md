# The simulator expected finality from a set without a quorum

- **Found by:** The simulator: seeds 3003144 and 3039848 had no final block for 7.4 and 10.2 s.
- **Cause:** An error of the check. In the upgrade from version 1, decided blocks can exceed the lag and pass a handoff whose election is not final. Over a third of that
  set had crashed. The check took its sets from the final chain, and so missed it.
- **Fix:** The time limits also need a quorum of the set of each decided block beyond the lag. No such block exists outside the upgrade, so the check is unchanged there.
- **Test:** Both seeds are in `passes_the_seeds_that_once_failed`.
