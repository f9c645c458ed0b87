# A cancellation is refused, or is answered by a shorter one

**Found by.** Model testers who wrote none of the product, during the fixes: concurrent_cancel_is_refused_as_repeat and
repeated_cancel_leaves_order_payable.

**How it shows.** Two batches' cancellations were a `possible_repeat`. A second one with the right deadline printed `cancelled`, and npm
then paid.

**Cause.** Cancellations were compared like payments, and their deadlines not at all.

**Fix.** They are not compared, and an earlier deadline gives `conflict`.

**Cost.** None.

**Test.** `cancellation_is_no_repetition_of_that_of_another_batch`, `cancellation_with_an_earlier_deadline_does_not_answer_a_later_one`.
