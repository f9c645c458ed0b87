# A bridge needs a majority of its gateways

## Problem

A bridge compared its gateways only with `--cross-check`, and even then paid once another gateway had been silent for 10 s. Whoever controls a third of the
stake and one gateway therefore needed only to make the others unreachable.

An earlier analysis called this unfixable: a silent gateway on another fork and a dead one give the same input, and with the dead one the bridge "must" pay.
That premise is a preference for availability. A payout is irreversible, so waiting is the right result for both inputs.

## Options

| gateways that must prove the block | safety | availability |
|---|---|---|
| one, as before | none against a silenced gateway | any one gateway |
| two | two bridges with four gateways can pay on different forks | any two |
| **a majority** | two majorities share a gateway, which would have to serve both forks | two of three; **both of two** |
| all | the strongest | every restart of a gateway stops payouts |

A gateway that is behind does not count, even if its block is a proven ancestor: a forged block can extend the honest head.

## Cost

An operator with two gateways loses failover, until a third is added or `--min-gateways 1` is passed, as `bench` does. A gateway that hangs still delays each payment by up to 10 s
although a majority has answered, because it can be about to prove a conflict. [sinks.md](sinks.md#measured) has the delay with healthy gateways.

`payout_waits_until_a_majority_of_the_gateways_prove_its_block` has one silent and one lagging gateway of three.
