# A fork's checkpoint has its honest signers slashed (partly a limit)

- **Found by:** the project's own records, after [the same bug in `export-evidence`](evidence-accused-honest-validator.md).
- **Symptom:** Anyone could post the abandoned side's checkpoint as `FalseCheckpoint`, and each signer lost a tenth of its stake.
  Validators even did so by themselves: they turned a gossiped signature of another side's checkpoint into evidence.
- **Cause:** The rule assumes that an honest key signs only this chain's checkpoints, which a fork refutes.
- **Fix:** The rule of block validity stays, because it is the only penalty for retired keys that forge a checkpoint. Gateways and
  validators now accept, keep and propose such evidence only against a retired quorum:
  - Its unslashed signers with a seat hold at most a third of the stake. More could block the evidence if they were dishonest, so it
    would work only against honest ones. Forgers can be accused once enough have left their seats.
  - Those that have lost their seat exceed a third of the current set's stake or seats. The state has no former sets, so this
    only estimates a
    quorum. Fewer keys than one deceive no client.

  Validators no longer make evidence of single signatures. Two checkpoints of one term by one key remain a `Conflict`.
- **Cost:** A false checkpoint costs nothing while over a third of the seats' stake has signed it, or if too few keys have. Once a
  third is slashed for it, the other signers can be too few to accuse. Forgers escape if they withdraw while others keep over a
  third of the seats, or if a few of them were a quorum of much smaller stakes.
- **What remains:** A dishonest proposer, or one of an earlier release, can put the evidence in its own block. Refusing that block is
  a new rule of validity. Nodes also accept the evidence once enough honest signers have lost their seats, or if the offenders
  add signatures of enough former seats of their own. No rule can do
  better from the signatures alone, since honest keys on a fork and forgers sign the same bytes.
- **Tests:** `nodes_propose_a_false_checkpoint_only_against_a_retired_quorum`,
  `checkpoint_signature_of_another_fork_is_not_proposed_as_evidence` and
  `block_can_slash_a_signer_of_the_checkpoint_of_an_abandoned_fork`. What remains needs a fork, which the Byzantine bound excludes.
- **Wrong guesses:** Refusing only large certificates seemed enough. The abandoned blocks hold each signature singly.
  The lower bound first counted only slashable stake. A model tester then had a whole retired quorum go free after the stakes had
  tripled: `nodes_propose_a_false_checkpoint_of_a_former_set_with_small_stakes`.
  It then counted every key without a seat. Another model tester saw that a fork's offenders can register keys, replace them so that
  they are not slashable, and add their signatures to a third of the honest ones, at no risk. Such keys deceive no client, and no longer
  count: `keys_that_never_had_a_seat_make_no_evidence_of_honest_signatures`.
