# An invented receipt aborted every edge

**Found by.** Model testers who wrote none of the product: `leads/announced_block_aborts_edge`.

**How it showed.** A sequence number of 2^64 - 1 caused a panic.

**Cause.** Deliveries are prepared before the certificate, by code that was written for a node's own blocks.

**Fix.** That sum saturates. Two more sums on a gateway's word are gone: the successor of a missing range, and that of a certificate's unverified
height.

**Cost.** None.

**Test.** `uncertified_block_can_have_any_sequence_numbers`, `invalid_ranges_of_a_status_are_refused`,
`forged_certificate_of_a_later_term_delays_no_block`.
