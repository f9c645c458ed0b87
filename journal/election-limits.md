# The authority changes the number of seats

## Problem

The seat count, the swap limit and the minimum stake were fixed at genesis. In an operator's drill on e9de842, changing the seat count needed an export and a new
chain: terminal databases were refused, statements lost their history, and the staked asset's supply grew by the new stakes.

## Where the values live

| option | result |
|---|---|
| New fields of `GovernanceState` | Released clients decode and hash that struct in every governance proof. |
| A new `GovernanceAction` | Its receipt repeats the action, so a released payer could not read past it. |
| A maximum in genesis, below which the authority chooses | Existing chains have no such field. No verifier needs it: each reads a set's size from the proof, up to 512. |
| **A `Configure` leg, and `Settings` under the opaque `summary_hash`** | chosen. No client can verify the limits, but none acts on them: it verifies the sets that they produce. |

The list of gateways is in the same struct, so that one leg and two result codes serve both.

## Bounding the turnover

The swap limit bounded only new keys. Lowering the seat count from 45 to 10, or raising the minimum stake, would have unseated any number at once, and
growing from 7 to 45 would have added 15 keys to 7. Restricting the *request* to a third would not cover the minimum stake, whose effect depends on later
stakes. So the election itself moves towards the limits by a third of the current seats, and removals, low stakes, displacements and key rotations share that third.

Jailed seats and those without stake still leave at once, and use up the third first: a seat needs a weight, and a slashed key must not vote on. The third is at
least one seat, or a set of two could never grow.

The ledger accepts a minimum that nobody has bonded, because the authority announces it for a later term. A mistyped one would shrink the set to one seat, so the command refuses
it without `--allow-fewer-seats`.

## Checks

The Python checker has its own election, and replays `chain-settings.json` to the same state roots. The simulator checks the turnover of every election of version 4.
In 16 runs that grew from 7 seats and shrank again, no slot was missed, the longest stall was 1,825 ms and the p99 1,858 ms. The same runs without a change had
1,825 ms and 1,876 ms. On real processes, terminals of 904d789 and e9de842, and the bridge and npm package of e9de842, followed a chain from 7 to 10 seats under load.

## Who leaves first

An operator raised the minimum stake of 10 seats above that of six, three of them offline. The three that left were taken from the top of the ranking, and were online. The rest had no ready
quorum, so every election was discarded, and with it each key rotation and removal. Seats that are not ready now leave first.
