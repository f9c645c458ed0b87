# Which transactions a relayer or a command replaces

## Problem

One function sent every transaction: it took the account's first unmined nonce, remembered the fees of its last offer, and gave up
after one timeout. That suits a relayer, which owns its account and plans each step anew. Three reproductions on anvil showed that it suits nothing else.

| fault in 0.3.0 | cause |
|---|---|
| `set-asset` replaced the wallet's pending `freezeClient`, exited with 0, and left the contract usable | The first unmined nonce was taken to be free. |
| After 35 refused replacements and an eviction, the priority fee had risen from 1 to 500 gwei, and was paid at a base fee of 10 | A refused offer was remembered. At `--max-fee-gwei` only the priority fee could rise, so every offer was refused. |
| `deploy` reported a failure without a hash, and the next block deployed the contract | A timeout was reported as an outcome, and only `run` tried again. |

## Decision

A sender remembers hashes, not fees. Before each replacement it asks the node which of them it holds, and raises that one's fees. If
the node holds none and the nonce is used, another transaction has it, and the sender does not send. That also protects a freeze with
which a wallet has replaced the command's own transaction. If the limit leaves no room for 10% more, nothing is sent.

A command signs locally, so it knows the hash even if the request fails. It polls all its hashes, because a replaced transaction can
still be mined. At `--timeout-s` it reports an unknown outcome, and `--resume HASH` continues after comparing the sender and the call.
Only a recognized refusal counts as a failure: a first version took every JSON-RPC error for one, also a proxy's timeout. That version's resumed
`deploy` also repeated `trustHeader`, which undid a later freeze. It now starts only a contract that never held a set.

| option | why it lost |
|---|---|
| Send behind the pending transaction, with the next nonce | `trust` would undo a pending freeze in the same block, and a rerun of `deploy` would deploy twice. |
| Refuse while another transaction is pending | Built first. The operator has to run the command again, so only `deploy` refuses. A call is simulated, waits, and is simulated again. |
| Store sent transactions in a file | The node has them, and a file needs its own rules for restores and second machines. |
| Never replace an unknown transaction in `run` either | A restarted relayer could not replace its predecessor's stuck one. So only an account with a role in the contract counts as shared. |
| Read the predecessor's fees with `txpool_contentFrom` | It is not a standard method. The relayer raises its offer within one attempt until the node accepts it, and remembers no refusal. |

## Limits

A transaction in a private mempool is invisible, and a wallet can send between the check and the submission. Only separate accounts exclude both.

The tests are in `crates/tilbury-relay/tests/evm/transactions.rs`.
