# A protocol version needs the set that must run it

## Problem

In e9de842, a scheduled version takes effect on the signals of the *ending* set. If that term's election seats standbys with an old
binary, they stop at their first block. The chain halts once they hold a third of the stake, although every former seat has upgraded.
A cluster with four seats, of which one was old, and one old standby showed it. The simulator had not, because its only test with old
nodes swapped no seats.

The switch to version 4 runs under version 3's rule, which is signed history and cannot change.

## Options for the switch to version 4

| option | result |
|---|---|
| Signal only after the election, when the next set is known | At most `switch_delay` seats propose in that window: 22 of 45, never a quorum. |
| Signal at once, and withdraw after a bad election | It needs a third of the seats to propose before the switch. That holds for 22 of 45, but not for every genesis, or if seats miss their turns. |
| Consider only the sets within one election's swap limit | Signals outlast an election, so they must also be right for later sets. |
| **Signal only while every electable set has an upgraded quorum** | chosen |

A proposer learns versions from handshakes. e9de842 decodes the introduction and the hello strictly, so a new field would have cut it off.
The version is therefore build metadata of the release string, which it only displays. Anything unknown counts as old.

The worst set has every outdated candidate, and the smallest upgraded stakes. A test compares that with an enumeration of all sets, with the
weight cap, for 43,740 inputs.

**Wrong first version.** It used each standby's own stake. Fifteen standbys with 999 each against thirty seats with 1,000 then looked like
less than a third, although each bonds one more unit to be elected. An outdated candidate now counts with at least the lowest seat's stake. Counting
it with the highest would make three small standbys block a chain with one large seat. Counting its owner's balance would block every test network.

It also trusted the ending set's signals. In seeds 1008691 and 1017991, a jailed seat signalled a version that it lacked, and the ending set then had no
quorum for the next term's first block. A proposer now checks that set's handshakes too. Seeds 1304780 and 1307367 stopped with the same error in a
sweep whose binary lacked that check. All four seeds pass with it, and fail when only that check is reverted.

## Stakes that change after a signal

That rule reads the stakes at the time of the signal. In a test with 10 seats, the 8 upgraded ones signalled, and the other two bonded nine times
their stake in the block of the election. The chain switched to a set of which they held more than a third. Only the three seats that propose after
that election could withdraw, and two of them were the outdated ones.

| option | result |
|---|---|
| Omit such a bond, or the newcomer's checkpoint signature | An outdated proposer includes it. |
| Refuse to ack the term's last block | No valid block can replace it: one block withdraws one signal. The chain halts a block earlier. |
| Count each outdated owner's balance as stake | Anyone can send it more. |
| Each seat predicts whether it proposes after the election, and then defers | A backup proposer mispredicts its turns, and with a bare quorum each wrong withdrawal costs a term. Not built. |
| **Signal up to just below a quorum, and give the last signal after the election** | chosen |

The first table rejected "signal only after the election" because that window holds no quorum. It needs to hold only one signal. Every seat that has
deferred completes the quorum alone, whatever the stakes, and its block already names the next set.

If `epoch_length` is a multiple of the seat count, the same seats propose after every election, and none of them may have deferred. So the last block of a
term without a quorum withdraws its signal if its parent's hash is even. A deferred seat replaces that signal, and the last proposer is then the one
that defers. With the smallest upgraded quorum and a window of 3 blocks, 12 seats switched in 2 or 3 terms, and without that rule not within 40.
It costs time where the window rotates anyway: 7 seats took 2 to 11 terms instead of 2 to 4.

## A Byzantine seat's signal, and a window of outdated proposers

Those were rules for proposers, so a Byzantine one could give the last signal before the election, and the outdated seats could then bond a third. And with 12 seats and a
window of 3 blocks, the switch never happened in the orders in which only outdated seats propose after the election.

| option | result |
|---|---|
| Make the early signal invalid | It changes version 3, and an outdated node would then follow another chain. |
| Leave room for every Byzantine signal: at most a third signals before the election | Over a third must then propose in the window, which no small `switch_delay` allows. |
| Lose a slot on purpose, which shifts the next term's order | A delay of one slot loses none, because the next round starts at once. Two stall finality for 1.5 s. |
| **Do not ack the signal, nor an outdated proposer of the term's last block** | chosen |

An ack is no statement of validity, so this changes no version. The seat is removed for the round, as after two proposals, and a backup proposes at once. Unlike the term's last block
in the table above, a block with the early signal always has a valid replacement. A seat still joins a third of the stake, so nodes that disagree about a peer's version lose at most
a round. An upgraded proposer of the last block either completes the quorum, or withdraws by the rule above and completes it in a later term.
At first such a backup could signal again before the deferred seat's turn, and one order of 12 seats still waited. So the root's proposer now gives only a completing signal in the next term, unless the root has one. Fallback rounds skip nobody.

**What no rule can remove.** A seat that reports the version, signals by the rules and then stops looks honest until the switch. So if outdated and faulty seats together
hold a third of the ending or the next set, the chain halts until the outdated ones are upgraded. That is P4's assumption, with an outdated seat counted as down. Only a switch that waits for every
seat avoids it, and one seat could then prevent it for ever. A node that has just synced has no restrictions for the child of its final block, and counts as faulty in that round.
An offline candidate delays the switch like an old one, so each proposer logs the blocking keys.

## From version 4

The ledger counts the signals in the next set too, after its election, so the time of a signal does not matter. The ending set still counts, because it votes for the next term's first block.
A newcomer has proposed nothing, so with a full third swapped at every election, the next set would never have a quorum. Version 4 therefore keeps the signal of a
former seat while it stays electable. A signal in the checkpoint signature would also cover a standby that never had a seat, but changes a statement that
released clients verify.

## Checks

The simulator schedules a version in a twelfth of the seeds that start on a new chain, from a random stream of its own. Without the proposer's rule, seeds 47 and 99
switch to a version without a quorum. With it, none of 400 such seeds did, and none of 400 that have 7 to 11 unequal stakes.
