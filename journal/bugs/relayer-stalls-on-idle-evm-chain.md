# The relayer stopped paying after a minute without an EVM block

**Found by.** A model tester of the connectors.

**How it showed.** On a node that mines only for a transaction, a payment 65 s after the last block failed with
`HeaderFromFuture` in every step. No transaction was sent, so no block came.

**Cause.** The simulation ran at the time of the latest block, and the contract refuses a header that is 60 s ahead of that.

**Fix.** The simulation has the expected time of the next block as a block override, and is repeated without it if that fails. That
time is the local clock's until a mined transaction fails, and then that block's time plus monotonic time. With the
local clock alone, a clock that is ahead would send the same failing transaction again and again.

**Cost.** One more request per simulation. An idle chain needs a node that accepts block overrides; only anvil was tried.

**Test.** `evm_relayer_pays_on_an_idle_partner_chain`.

**Other attempts.** The `pending` block was not used: it includes the stuck transaction that a replacement repeats, so the
replacement would revert.
