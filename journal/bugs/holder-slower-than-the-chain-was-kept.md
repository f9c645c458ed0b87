# A gateway kept a holder that was slower than the chain for 95 s

**Found by.** A model that audited the changes to the tests (findings/checks.md, C11). A commit had raised the test's limit from 90 to 120 s without saying so.

**How it showed.** The only holder of a gateway's blocks sent one in 0.93 s, and the chain adds one in 0.75 s. The catch-up took 94.8 s in virtual time.

**Cause.** The only criterion was a deficit of 40 s, which must cover one whole range in flight. It grows slowly if the holder is only a little too slow.

**Fix.** The blocks also count as stalled once every range for 60 s has taken longer than a slot per block, and than its size at 8 Mbit/s. One faster range resets that time, so
a pause does not add to it, and a holder that gains on the chain is kept. The catch-up takes 68.2 s.

**Cost.** The gateway skips such a holder's receipts earlier, and must import them. A holder that alternates slow and fast ranges is still judged only by the deficit.

**Test.** `only_holder_is_kept_only_while_its_blocks_gain_on_the_chain` with 90 s, which failed before the fix, and the unit tests of `pace.rs`.

**Wrong guesses.** An earlier note calculated that any fix would drop holders that gain on the chain; it considered only a lower deficit. Comparing the whole download's time with
its slots was rejected, because one outage would count against a holder that has since become fast.

**npm, C and the relayer.** They download no blocks.
