# A named mint executed again with another amount and signer

**Since protocol version 4.** With [idempotency keys](../payment-keys.md), a receipt names its batch, and `submit` sends no named file of an earlier release: `mint_is_not_repeated_with_another_amount_and_other_mints_need_no_confirmation`. Only a mint before the account's first key needs one confirmation. The rest of this page, with its tests, describes release 0.3.0.

**Found by.** A model tester of the operator's tools.

**How it showed.** The key file minted 5,000 as `reserve-1`. After `set-signers`, that batch minted another 5,500.

**Cause.** A signer that cannot test the key file's salts compared only transfers for edits.

**Fix.** On the same machine, it [adopts the batch from the key file's journal](token-ignored-linked-journal-for-paid-rows.md).

On another machine, the receipt has no reference and a secret salt, so nothing proves that it belongs to the batch. The signer now stops at
every foreign mint or burn of the asset, unless its salt proves that it belongs to *another* batch. That test needs the other batch's name:

| the receipt | its name comes from |
|---|---|
| an offline file that another machine submitted | the start marker that the build left in this journal |
| the mint of a deposit | the reference of a later transfer of that amount |
| the burn of a redemption | an earlier refund lock |

`transaction submit` compares only the receipts since the file's build, which has compared the others.

**The first attempt** stopped at every foreign mint or burn, and was undone: a model tester showed that it refuses every offline mint that
another machine submits. We had wrongly concluded that no such receipt can be attributed.

**Cost.** One `--allow-repeat` after a named or unnamed mint or burn that the journal neither sent nor built under a name. An issuer that
alternates between two machines with one token, or keeps no journal, needs it each time. A staking batch already has that cost. A key
file and, from its `set-signers` on, a shared account do not.

A model tester of this fix found that it missed the name of a deposit whose transfer had failed. Failed transfers now count.

**Still open.** A file that 0.2.0 built was not compared, and `submit` executes it: `known_issue_edited_mint_of_an_unchecked_build_executes`. It has
the same bytes as a compared or confirmed one, and 0.2.0 leaves no record of a build, so only a new file format could distinguish them. Comparing
all receipts again is the first attempt, which refuses the submission on any machine that is new to the account. Such files expire within 7 days.

A model tester also showed a false refusal. An `--unsigned` mint without `--batch` leaves no start marker, so once another machine has submitted it,
the journal that built it refuses the next named mint: `known_issue_unnamed_offline_mint_refuses_the_next_named_mint`.

**Tests.** Those of `payer/model/supply_edits.rs`, starting with `edited_mint_or_burn_is_refused_with_or_without_the_journal_of_the_key_file`.
