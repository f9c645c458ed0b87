# One seat counted once per session

**Found by:** a model tester of the core.

**How it showed:** A Byzantine seat opened 20 sessions that each reported a capacity of 0, and the block limit fell to 4,096.

**Cause:** Each session had the whole stake of its vote key.

**Fix:** Only the newest session of a vote key has it. The oldest would favour the dead connection of a validator that has moved.

**Cost:** None.

**Test:** `seat_counts_once_however_many_sessions_it_has`.
