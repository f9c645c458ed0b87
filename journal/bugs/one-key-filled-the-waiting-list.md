# One key took every entry for transactions that wait for funds

**Found by:** a model tester of stress.

**How it showed:** A key without an account submitted 4,096 transfers, and the single transfer of another new account got
`overloaded`.

**Cause:** The list had one limit for all senders.

**Fix:** At the limit, the holding with the most entries loses its newest. 4,096 keys with one entry each still fill the list. A
newcomer is then refused, which it can retry once it is funded; evicting an only entry would drop an accepted transfer silently.

**Cost:** None.

**Test:** `sender_with_the_most_waiting_transactions_makes_room_for_another`.
