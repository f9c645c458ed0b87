# A refund and a redemption that started together both succeeded

**Found by.** A model tester of the fixed clients.

**How it showed.** On two machines, neither saw the other in flight.

**Cause.** Their salts differed, so the chain stopped neither.

**Fix.** A redemption first uses up the refund's salt with a transaction of its own. Two earlier fixes gave one command the other's salt.
Version 0.2.0 then [burned twice](earlier-release-paid-later-batch-again.md), or [refunded twice](issuer-refund-raced-earlier-release.md).

**Cost.** A redemption has two transactions.

**Test.** `chain_stops_a_redemption_while_the_refund_of_another_machine_is_in_flight`.
