# Open: a token learns whether another account's guessed key has executed

**Found by.** The list of limits (L73). Its test is `known_issue_guessed_key_has_its_result_revealed`.

**Cause.** A request names only a hash of the owner and the key. For an absent key, a server cannot tell the owner's question from a stranger's, and must answer `not_found`.

**Options, none built.**

| answer for a foreign receipt | result |
|---|---|
| `forbidden` | It still differs from `not_found`. A look-up's `from_height` then yields the block, so only the result code is hidden. |
| `not_found` | It closes the leak, and is false. A token may submit any account's transaction, and would see a paid one expire. |
| refuse each request that does not name the owner and the key | It closes the leak. The ID of a keyed receipt is as guessable, so all five routes need the preimage, from every client. Payers of 0.4.0 would stop. |

The last is the fix, for a release that can break restricted payers.

**No compatible fix exists.** A prefix is a hash, so the owner's and a stranger's requests for an unused key are the same, and payers of 0.4.0 need `not_found` for it. For a used foreign key, a
server then either answers differently, which is the leak, or denies a receipt that exists. Clients cannot make keys unguessable either: a batch must have the same key on every machine and
in every release, or it is paid twice.

Hiding only the result code is not compatible either. Once a key is known to be used, a search of deadlines yields its receipt's ID. So `/v1/transaction-lookup` would have to hide it too, and
that is how a customer follows the transactions that it submits for other accounts.
