# A proposer that had just caught up competed with its backup

**Found by.** The simulator's scenario `outages`, at seed 17.

**How it showed.** With 45 seats and votes 400 ms late, finality stalled for 4.25 s after a partition. P4 allows 3.8 s.

**Cause.** The first seat of the round caught up 6 ms after its backup had entered that round. The backup still counted it as
silent, so both proposed at once. 17 seats acked one block and 28 the other, each group then joined the other, the early votes
split, and three more rounds were needed. Peers skip a silent seat, but the seat did not apply that rule to itself: it proposed
even while it was not caught up.

**Fix.** A seat skips a proposal that is due before its first signing status can have reached its backup. It does so only if a
third of the stake was signing, which includes an honest backup. So the first seats to return from a common outage still propose.

**Cost.** A round takes 325 ms longer if its first seat returns within 325 ms before it.

**Test.** `a_seat_skips_a_proposal_that_is_due_within_t_after_its_silence`, and
`a_seat_proposes_right_after_its_silence_if_less_than_a_third_of_the_stake_signs`. `scripts/check-simulation` runs seed 17 again.
The longest stall of seeds 0 to 239 was 3.1 s.

**Wrong guesses.** Announcing the skipped turn with the yielding flag would cost no time. But fallback rounds ignore that flag,
and operators read it as the verdict that a seat is slow.
