# On a slow link, probes made a snapshot download start again

**Found by.** A model tester of the fixes to the sync.

**How it showed.** On a link that the kernel shaped to 1 Mbit/s, a snapshot of 5.9 MB took 216 s or more in 5 of 5 runs, with two
or three restarts. Version 0.2.0 did that in 2 of 5, so the fix for a silent source had made it worse.

**Cause.** A probe's TCP flow starved the source for over 4 s. The source's chunks were then requested again while they were still
queued, and its silence and its low average counted against it, so the probed peer took over.

**Fix.** The source of a snapshot has no 4 s timeout: only a loss probe or a reconnection repeats a chunk. The time during which a
probe shares the link counts neither as the source's silence nor in its speed, and the source then has the link for at least as
long.

**Cost.** A slow source is replaced later on a slow link.

**Test.** `source_that_another_starves_is_kept_and_sends_no_chunk_twice`.

**Wrong guesses.** That flows share a link equally, as they do in the tests' model.
