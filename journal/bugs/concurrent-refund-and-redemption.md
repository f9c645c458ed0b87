# A refund and a redemption that started together both succeeded

**Found by.** A model tester of the fixed clients.

**How it showed.** On two machines, neither saw the other in flight.

**Cause.** Their salts differed, so the chain stopped neither.

**Fix.** A redemption has the salt of its payment's refunds. The former salt is still recognized, in receipts and in offline
files.

**Test.** `chain_stops_a_redemption_while_the_refund_of_another_machine_is_in_flight`.
