# An open spare gateway that was down made a customer's ended holds `forbidden`

**Found by.** A model tester, with one restricted gateway and one open spare. 0.4.0 has it too.

**How it showed.** `hold show` and a repeated capture failed with `forbidden`, although the running gateway had the receipt of the hold's end.

**Cause.** A restricted gateway refuses a proof of absence. The client went on to the receipts only if *every* gateway had a token.

**Fix.** One gateway with a token suffices. "Absent" still needs the denial of each gateway.

**Test.** `restricted_gateway_proves_the_end_of_a_hold_while_an_open_gateway_is_down`.
