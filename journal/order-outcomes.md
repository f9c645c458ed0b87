# One rule for the outcome of an order

**Problem.** Holds, quotes, the service's payouts, its look-ups and its cancellations each decided "did my order execute?" themselves. A keyed
receipt's ID omits its content, so each copy needed the same checks, and testers found one missing in every copy.

**Decision.** `decide_order` is a pure function of the order's content and the receipts of all keys of its name, and all of those call it. Holds and
quotes also share one loop, `NamedOrder::execute_action`, which is generic over `Chain`, so the model test now drives them. Its rule is that an
error which suggests "unpaid" is returned only after a present block has been read.

Batches keep `decide_rows`, which subtracts a multiset of rows, and which a file of 50,000 rows needs. The two share the loading of a name's receipts,
the rule for final failures, the check for gaps and the proof of an expiry. The table in `model/orders.rs` runs against both. It does not drive the
service's `OrderClient` or npm. For those, `service/order_table.rs` runs one table against all three tools on a cluster: other content, another deadline, a failure,
a cancellation, several legs, a retry after the expiry, and pruned keys. A refusal, a lagging gateway, an earlier release and an export are only in the model's table.

## Which failures are final

The service, npm and `exchange accept` call a failure final, while `transfer` retries one with the name's next key.

| option | result |
|---|---|
| `--deadline` implies `--no-retry` | Needed, but not enough: a run without that option still retries, and so does one after a quote. |
| Use the next key before answering | Not built. It costs a fee, and the usual cause of a failure is an account that cannot pay one. A sponsored customer has agreed to no fee. |
| Retry only the journal's own failures | Not built. It would end the retry of payrolls from any machine. |
| A checksum in every default deadline | Not built. Attempts within 18 hours would share their receipt IDs, so one ID could be `never_executed` and then `paid`. |
| Read it from the receipt | Chosen. A default deadline is seven days after the transaction's expiry and no longer a whole minute, and a quote's customer pays no fee. |

Where a batch's own receipt can look like a final one, the journal or `--allow-repeat` decides. A caller's deadline that is no whole minute, and lies 0 to
302 s beyond seven days after its block, still passes for a default one. That is a known issue.

## Wrong guesses

- The first run of the new model test failed at seed 165, after all hand-written cases had passed: [a cancellation hid a pruned
  payment](bugs/pruned-payment-is-reported-cancelled.md).
- `unless_key` seemed free for online refunds. The ledger accepts it only in the offline form, which costs the account price.

## Measured cost

Median of six alternating runs in ms, 0.4.0's release build against this test build, on one devnet and a loaded machine. Each range is at least 260 ms wide.
Throughput and deposits were not compared.

| | 0.4.0 | now |
|---|---|---|
| `transfer` | 1,327 | 1,337 |
| with `--batch` | 1,338 | 1,332 |
| with `--batch` and `--deadline` | 1,317 | 1,327 |
| `hold create` | 1,320 | 1,327 |
| the service's payout | 1,311 | 1,308 |

After runs began to store their start and their blocks: the median and the worst of 24 alternating runs in ms, at random phases of the slot. They are test builds of
e2c6d4bc and of these fixes, which also has other changes, on a loaded machine. A plain `transfer` stores no start. An earlier series of six runs at fixed phases had
medians that were 42 to 163 ms higher in all four rows.

| | before | after |
|---|---|---|
| `transfer` | 402; 958 | 372; 766 |
| with `--batch` | 441; 665 | 474; 872 |
| a file of 100 rows | 466; 844 | 529; 1,048 |
| `hold create` | 418; 701 | 452; 955 |
