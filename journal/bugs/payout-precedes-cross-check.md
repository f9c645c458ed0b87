# A payout preceded the freeze of `--cross-check`

- **Found by:** the project's own records.
- **Symptom:** A bridge whose first gateway was on a fork paid that fork's transfer, and froze only afterwards, although its second
  gateway already had a conflicting final block.
- **Cause:** The comparison started after an audit, and ran beside the stream, at one other gateway.
- **Fix:** `ConfirmationQueue` holds each payment and audit until every other gateway has been asked for its block. Pages that fill
  a gap are compared too. The compared block is the payment's own, or a proven descendant. The client's finalized block would not
  do: a gateway can send an honest block first, and then a lower one of a fork.
- **The same mistake elsewhere:** If a conflict arrived in one group with earlier payments, the consumer committed those payments
  together with the freeze, with or without the flag, and a test asserted that. It now stores only the conflict. A conflict that a
  new database met while it waited for later blocks was reported and not stored.
- **Rejected:** Waiting until a second gateway confirms the block, which lets one dead gateway of two halt all payouts. And one
  comparison at a time: behind a hung gateway, each block would take 5 s, and the bridge would fall ever further behind.
- **Cost:** One round trip to the slowest other gateway, and one request and signature check per gateway and block. Four bridges
  followed one lane on loopback (4 validators, 750 ms slots, 40 payments, a debug build on a loaded machine). Against the bridge
  without the flag, the median and maximum delays were 3 and 64 ms with two healthy gateways, 5 and 86 ms with a third that refuses
  connections, and 5,004 and 5,025 ms with a third that hangs.
- **Limit:** A gateway that is unreachable, or cannot prove its block within 10 s, shows no conflict in time. The comparison after
  each audit has no such deadline, and freezes the client later.
- **Tests:** `freeze_of_a_cross_check_precedes_the_payout`, `payment_of_a_fork_below_a_confirmed_block_is_not_paid`,
  `payment_that_a_fork_puts_in_a_gap_is_not_paid`, `gateway_that_answers_no_cross_check_stops_no_payout`,
  `conflict_within_a_group_stores_the_conflict_and_no_payment`.
