# The upgrade test required an outage of under 5 s

- **Found by:** One CI run on an overloaded machine.
- **Symptom:** In `released_chain_continues_after_an_upgrade`, payers of 0.1.0 exited with `every gateway failed`, while all nodes were restarting.
- **Cause:** The test was wrong. That release retries its first request for 5 s, and no change of the nodes alters that. The test stops every node, and allows 6 s from their start. Only a
  payer that starts a file during the outage is affected. With 6 s added between the stop and the start, that happened in 2 of the 8 seeds.
- **Fix:** A run that overlaps the outage and fails with that error is repeated once after it, with the same file and journal, as its user would do. Any other failure still fails the test.
  The limits of the pause and the check that each payment arrives once are unchanged, and all 8 seeds passed with the added delay.
- **Elsewhere:** The other upgrade tests keep a gateway running, and repeat nothing.
