# A lagging gateway hid a payment without a key

**Found by.** A model tester: `lagging_gateway_hides_a_final_unnamed_payment.py` and `lagging_gateway_hides_a_payment_by_hand.py`. Another found the same for a renamed file: `lagging_gateway_repays_renamed_file.py`. Release 0.4.0 has it too.

**Symptom.** The retry of a final payment on another machine, and a request that was paid by hand, were paid again if the first gateway lagged by 4 s.

**Cause.** No key connects those payments, so only the comparison with the account's receipts stops them. It accepted an account proof of up to 8 s of age.

**Fix.** If that proof is older than a current gateway's can be, which is four slots, the run waits for a block from after its start before it compares.

**Rejected.** Always waiting closes the last two blocks too, but adds two slots to every payment at a checkout. A payment in flight is invisible either way, so those blocks stay in `unnamed_payment_in_flight` and `other_name_is_invisible`.

**Cost.** None at a current gateway. A command that starts after four slots of a stall now waits for its end before it signs, and fails with `chain_unavailable` if it lasts.
Orders with a deadline, the service and npm make no such comparison.

**Test.** `lagging_gateway_hides_no_equal_payment_of_another_machine`.
