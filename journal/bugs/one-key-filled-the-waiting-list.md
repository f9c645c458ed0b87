# Keys without accounts took every entry for transactions that wait for funds

**Found by:** a model tester of stress.

**How it showed:** A key without an account submitted 4,096 transfers, and the single transfer of another new account got
`overloaded`. With a limit per sender, a dozen keys did the same.

**Cause:** The list admitted senders that had paid nothing. Until its funding is final, a newcomer differs in nothing from a free key, so
any bounded list must refuse it or drop an accepted transaction.

**Fix:** A sender without an account does not wait. It gets `not_final` before its signature is verified, whatever others submit, and the
SDK retries that code every 200 ms. Each of the 3,328 entries therefore needs an account, which has a price. A holding gets
half of the room that the others leave. Accepted transactions that lose their funds have [a limit of their own](frozen-payer-filled-the-waiting-list.md).

**Cost:** A program that uses the HTTP API directly, and pays from an account before its first funding is final, must retry. A dozen
paid accounts can still fill the list; the others then get `overloaded`, which is retried too.

**Test:** `sender_without_an_account_is_refused_until_its_funding_is_final_whatever_other_keys_submit`,
`keys_without_accounts_neither_exclude_nor_displace_a_waiting_sender`,
`keys_without_accounts_leave_room_for_an_account_that_waits_for_funds` and
`excess_of_a_sender_that_loses_its_funds_drops_no_other_transaction`.

**Wrong guesses:** The first fix evicted the newest entry of the largest holding. A second model tester then used 4,096 keys with one
entry each to make a gateway forget accepted transfers just before their funds arrived. A refusal is better than that silent loss.
The second fix kept 256 entries for accounts, and left newcomers to compete with free keys for the rest. An index of pending recipients
would not tell them apart either: a gateway has verified none of its peers' batches, so anyone could claim a funding.
