# A refund and a redemption that started together both succeeded

**Found by.** A model tester of the fixed clients.

**How it showed.** On two machines, neither saw the other in flight.

**Cause.** Their salts differed, so the chain stopped neither.

**Fix.** An issuer's refund has the salt of the payment's redemption. The first fix did the reverse, and
[version 0.2.0 then burned twice](earlier-release-paid-later-batch-again.md).

**Cost.** Each refund proves once more who issues its asset.

**Test.** `chain_stops_a_redemption_while_the_refund_of_another_machine_is_in_flight`.
