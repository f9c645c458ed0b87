# `genesis verify` accepted a dominant seat

**Found by:** a model tester of the operator's tools.

**How it showed:** A seat with 1,000,000 of 1,004,006 TIL, added to the document by its assembler, passed.

**Cause:** Only `assemble` checked the weights.

**Fix:** The check is part of verification, except for a chain that started with version 1.

**Cost:** None.

**Test:** `rejects_a_seat_with_a_third_of_the_stake`.
