# An import stopped at a valid block with many sponsored legs

**Found by.** Model testers who wrote none of the product: `disks/import_stops_at_large_sponsored_block`.

**How it showed.** A block of 1,474,560 receipts, and all later ones, stayed missing.

**Cause.** The bound assumed one receipt per unit of weight.

**Fix.** It is three per unit of the highest block limit.

**Cost.** A faulty source can make the importer hold three times as many receipts.

**Test.** Only the case; CI has no test of it. Such a block takes the case over a minute.
