# `genesis export` failed at a damaged newest snapshot

**Found by** a model tester of the operator's tools.

**How it showed.** The export failed although the older snapshot and all blocks were intact.

**Cause.** It tried only the highest snapshot.

**Fix.** It tries each snapshot and then genesis, and deletes nothing.

**Cost.** None.

**Test.** `export_passes_over_a_damaged_snapshot`.
