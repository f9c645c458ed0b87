# One validator used every swap

**Found by** a model tester who wrote none of the product: `rotation/repeated_rotation_blocks_elections`.

**How it showed.** The largest seat rotated its key in every term. A leaked key stayed seated, and a joiner got no seat.

**Cause.** Swaps went strictly by rank.

**Fix.** From version 5, a seat whose key is new in the term gets only the swaps that the others leave.

**Cost.** Two colluding seats can still alternate if `max_swap_count` is 1. A longer memory needs a new field in the state.

**Test.** `seat_that_rotates_in_every_term_leaves_every_second_swap_to_the_others`.
