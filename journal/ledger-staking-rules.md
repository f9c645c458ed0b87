# Ledger: staking rules

The design fixes the election's safety conditions and leaves these choices open. None was decided by measurement.

| Question | Options | Choice |
|---|---|---|
| Does an unready incumbent leave without a successor? | shrink the set; keep it | Keep it. Shrinking lowers the absolute stake that an attacker needs, and a restarted validator would wait a term to vote. |
| When does the unbonding period start? | at `Unbond`; at the term's last block; when that block is proven final | At the first attestation of a later term on chain. With the first two, a stall of finality would run down the period. |
| What if a kept set counts unbonded stake? | refuse `Unbond` while seated; extend the entry | Extend it at each such election. Refusing would stop an owner from ever leaving a seat. |
| How much is slashed, and where does it go? | all or a part; burn, fee pool or issuer | A tenth, to the issuer. Supplies stay constant, and colluders do not get it back as fees. The fraction is a judgment. |
| Is a checkpoint of a future term false? | wait for the term; slash now | Slash now. A forged far-future checkpoint is the useful attack on a light client, and waiting would never punish it. A final root cannot descend from a block that quotes its hash, so an honest signer is slashed only on a dead fork. |
| When are fees paid? | each block; each term | Each term. Paying per block would rewrite 45 accounts in every block. Only attestations of the open term count, which omits about two per term for all seats alike. |
| What bounds free or cheap work? | | Four staking actions per candidate and block (each can cost a pairing), four fence nonces per key and term, and operations of retired keys last in a block. |
| How are used keys and past checkpoints committed? | running hash plus a map; Merkle tables | Tables on the account tree's code. A running hash cannot cover candidates, which change, and 20,000 epochs of full replacement leave 300,000 of them. |
