# An order with a deadline hides another journal's recent payment

**Found by.** A model tester who wrote none of the product, during the fixes: deadline_order_hides_recent_payment.

**How it shows.** An unnamed payment was repeated without `possible_repeat`.

**Cause.** The check read only the receipts after the journal's last one.

**Fix.** It reads each of the last 64 that the journal lacks.

**Cost.** Pruned ones among them are requested for each payment.

**Test.** `order_with_a_deadline_hides_no_recent_payment_of_another_journal`.
