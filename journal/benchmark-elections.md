# Making each election swap a third of the seats

**Problem.** The benchmark must swap 15 of 45 seats at every election through real staking transactions, and the fault
scenarios rely on a quorum of exactly 31 equal seats: 14 down continues, 15 down stops.

| option | result |
|---|---|
| Newcomers bond one unit more than the incumbents | The first idea; rejected by arithmetic before it was built. After two elections, 30 seats hold B + 1 or more and 15 hold B. Those 30 hold strictly more than two thirds, however large B is, so killing the other 15 would not stop finality. |
| Newcomers rotate their vote keys | Needs 15 new processes per epoch. Not built. |
| Leavers unbond to B - 1, newcomers bond to B | Chosen. Every seated stake is exactly B. It costs 30 transactions per election instead of 15. |

A leaver whose newcomer is not ready would stay seated with B - 1, which breaks the equality again. So the driver pairs
leavers only with standby validators that are caught up, connected and not fenced, a third of the way into the epoch. It
derives every transaction from the staking state, so it repairs a missed swap at the next election and can itself restart.

The report counts the swaps in verified handoff proofs, not in the driver's intentions. With 7 seats, 2 standby validators
and 2 planned swaps, a run without faults swapped 6 of 6 seats. Three runs under dense random faults swapped 9 of 10, 11
of 12 and 14 of 16, and the report warned about each short election.
