# One key took every entry for transactions that wait for funds (partly open)

**Found by:** a model tester of stress.

**How it showed:** A key without an account submitted 4,096 transfers, and the single transfer of another new account got
`overloaded`.

**Cause:** The list had one limit for all senders.

**Fix:** A holding gets half of the room that the others leave. A dozen keys can still fill the list, since keys are free. A
newcomer is then refused, and can submit again once it is funded. A quarter of the list is kept for accepted transactions that lose
their funds.

**Cost:** An account whose funding is not final can have 1,536 transfers waiting, not 4,096.

**Test:** `keys_without_accounts_neither_exclude_nor_displace_a_waiting_sender` and
`known_issue_keys_without_accounts_fill_the_waiting_list`.

**Wrong guesses:** The first fix evicted the newest entry of the largest holding. A second model tester then used 4,096 keys with one
entry each to make a gateway forget accepted transfers just before their funds arrived. A refusal is better than that silent loss.
