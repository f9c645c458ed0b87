# One key took every entry for transactions that wait for funds (partly open)

**Found by:** a model tester of stress.

**How it showed:** A key without an account submitted 4,096 transfers, and the single transfer of another new account got
`overloaded`.

**Cause:** The list had one limit for all senders.

**Fix:** A holding gets half of the room that the others leave. Of the 3,328 entries, 256 are kept for senders that have an
account, which has a price. Accepted transactions that lose their funds have [a limit of their own](frozen-payer-filled-the-waiting-list.md),
beyond which the sender with the most loses its newest.

**What remains:** A dozen keys can still fill the rest. A newcomer without an account is then refused, and is accepted as soon as its
funding is final. Until that funding has reached the gateway, it differs in nothing from a free key, so any bounded list must refuse it or
drop an accepted transaction. A funding that is in flight could tell them apart for the last two seconds. That is not built: it needs an
index of every pending recipient, and a gateway has verified none of its peers' batches, so anyone could claim such a funding.
A smaller share per key only raises the number of keys, which cost nothing. Keeping every transaction that loses its funds is
unbounded too: an account can spend its balance behind 100,000 accepted transfers for one fee.

**Cost:** An account whose funding is not final can have 1,536 transfers waiting, not 4,096.

**Test:** `keys_without_accounts_neither_exclude_nor_displace_a_waiting_sender`,
`keys_without_accounts_leave_room_for_an_account_that_waits_for_funds`,
`excess_of_a_sender_that_loses_its_funds_drops_no_other_transaction` and
`known_issue_keys_without_accounts_fill_the_waiting_list`.

**Wrong guesses:** The first fix evicted the newest entry of the largest holding. A second model tester then used 4,096 keys with one
entry each to make a gateway forget accepted transfers just before their funds arrived. A refusal is better than that silent loss.
