# The relayer logged a fork, and then paid from one side of it

**Found by.** A model tester of the connectors.

**How it showed.** With a gateway on each of two chains and a contract that lacked the current set, the relayer warned 21
times, and later paid 500.00.

**Cause.** Sets were relayed only for payments, and then past the term of the evidence. The comparison used unverified JSON,
so it could not be allowed to stop payouts. It also missed a shorter fork.

**Fix.** Each gateway must prove its block at the contract's height and at every lower verified head. A verified difference
stays in memory, and ends all payouts. The relayer descends to a height whose signing sets both chains share, relays sets up
to that term, and submits the conflict. A gateway proves an old block only with its newest certificate, which the contract
cannot hold together with an old set. So the relayer joins two ancestry paths into one that leads to the handoff after the
block.

**Cost.** If no checkpoint ends at the term of the evidence, each term up to it takes a transaction. A restart forgets a fork
that no gateway shows any more.

**Test.** `evm_relayer_freezes_an_idle_contract_before_it_pays_from_a_fork`, with four shapes of fork, and
`evm_relayer_freezes_a_contract_whose_block_no_gateway_has`.

**Other attempts.** The first version forgot the fork as soon as the contract was frozen, so a reorganization that undid the
freeze let it pay. It now forgets it only when the contract trusts another header.
