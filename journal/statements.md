# Statements

## Problem

A finance team needs a period's payments with an opening and a closing balance. Gateways prove an account only at the latest final
block, keep receipts for a limited time, and are not trusted. Four balance changes have no amount in any receipt: genesis
allocations, rewards, stake that is bonded or withdrawn, and slashed stake.

## Options

| Question | Option | Verdict |
|---|---|---|
| Balances | Sum forwards from genesis | Fails once anything is pruned, and the genesis document has only a hash of the allocations. |
| | Account proofs at past heights | Gateways would have to keep old states. |
| | **Backwards from a current proof** | Needs only the receipts since the period's start. The proof's counters make omissions detectable. |
| Start of the period | A gateway's index by time | A new endpoint, whose answer needs the same two receipts as evidence. |
| | **Binary search over single receipts** | About 20 requests per stream of a million. A claim of pruning narrows the search, but only a verified time skips receipts. |
| Changes without an amount | Add amounts to staking receipts, and receipts for rewards | The complete fix, but released terminals and payers decode these bytes. Not built. |
| | **Report them** | A balance that a staking action follows is unknown. The sum of the others is a difference against an earlier balance. |
| Memory | Collect, sort, and write the summary first | Grows with the period. |
| | **Merge the streams by height, and write the summary last** | At most 32 pages ahead, or one for each of up to 257 streams. |

## Wrong guesses

- "Deriving backwards reveals unexplained differences." It does not: the opening balance absorbs any error, so the equation always
  holds. A check needs a second balance. That is zero when the statement reaches the account's first receipt, and otherwise a saved
  proof, `--earlier-proof`. Without either, the status is `unchecked`, not `reconciled`.
- "Pruned receipts before the period do not matter." Nothing proves that they are before it, unless a retained receipt of the same
  stream is too. A dormant lane would make every later statement incomplete. The earlier proof solves this too, by its counters.
- A running balance per row was dropped. The opening balance is known only at the end, and a verified receipt does not keep its index
  in the block, so the order across streams within a block is not the order of execution.

## Measurements

Five payers sent 200,000 payments each to one account, 80% to one lane, on a local cluster. The million IDs and amounts of the CSV
equal those of the payers' result files. [The manual](../docs/send/statements.md#speed) has the times: 4.2 to 5.2 s, with 9 µs of CPU time
per receipt. The last tenth of the payments took 45 MiB against 51 MiB for all, so memory does not follow the count.

Pages are fetched concurrently because sequence numbers make their bounds known in advance. One request at a time would be 3,907
round trips, which is 78 s at 20 ms. That figure is computed: neither the serial variant nor a distant gateway was measured.
