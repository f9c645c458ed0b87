# Incomplete stream messages counted against no limit

**Found by:** a model tester of the ledger.

**How it showed:** 1,000 submission streams with almost complete messages raised the memory by 1,462 MB.

**Cause:** The WebSocket library holds those bytes, outside the pools.

**Fix:** The connection counts its largest message, complete or not, as an evictable entry. The same load now costs 321 MB.

**Cost:** An evicted stream is reset without a close frame.

**Test:** `incomplete_stream_messages_count_against_the_limit`.

**Wrong guesses:** With a closing handshake, evicted streams kept their buffers for another second, and the memory still rose by
803 MB.
The first fix also released the entry at the end of a message, but the library keeps its buffer: 1,000 idle streams held 1,407 MB.
