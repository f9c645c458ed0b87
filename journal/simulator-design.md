# Design of the simulator and the model check

All times are from a 32-core machine with a load average above 100, so they are upper bounds.

## Cost of a seed

100,000 seeds must be affordable. A run of 45 seats and 15 standby validators handles about 26,000 inputs per slot, and
the cost grows with the square of the seat count.

| choice | effect |
|---|---|
| A keyed hash that aggregates by addition replaces BLS between nodes | No pairing per certificate and node. Real BLS was not tried: one pairing per node and certificate would cost more than the rest of a run. |
| Light clients keep real BLS | Vote keys are powers of two, so the aggregate of any signers is one signature by an integer sum. |
| A proof is first offered with a zero signature | A proof that is refused before its pairing costs no signature. |
| 1 seed in 32 serves every ordinary certificate, the others 1 in 32 | About 8 accepted proofs per seed. BLS is still about a fifth of the profile. |
| 94% of the seeds have at most 10 seats | 29,000 inputs per average seed, against 2.5 million for a named scenario. |

Result: 0.10 CPU-s per seed (1,800 seeds in 188 CPU-s). The rest of the profile is flat; its largest entry is
`Consensus::advance` with 5%.

## What counts as final

Comparing what nodes report would miss a fork that only the adversary can prove. So the simulator records every
signature that leaves a node, adds all Byzantine keys, and extends one reference chain whenever that makes a quorum. It
uses its own quorum and finality rules for this, not the product's, or a mutation would change the check as well.

"Write before send" is checked directly against the simulated disk when a signature leaves. Waiting for a crash in a
window of a few milliseconds, followed by a rival block, would need many seeds. The direct check detects both disk
mutations in the first seed.

## The first adversary was too weak

The first 2,000 seeds all passed, with one recovery block in 61,000 blocks. To see whether that meant anything, the same
seeds ran against the ack policies that are known to be breakable.

| adversary | no ack round | one ack round | default |
|---|---|---|---|
| Random subsets and delays for every colluder message | 41 of 300 seeds fail | 0 of 300 | 0 of 2,000 |
| Withholds a certificate, gets a rival certified, releases both at once | not run | 4 of 400 | see `simulator-findings.md` |

The wrong guess was that random deliveries would find the attack. It needs three things together: a proposal that
arrives in the last 60 ms of its slot, so that the other validators cannot fetch and ack it; a rival on the same parent;
and two releases within one network delay. A test now asserts that the colluders break the single round.

Splits stay rare under the default policy, which left recovery untested. A sixth of the seeds therefore run without
acks, and check only safety and that finality resumes. That raised the recovery blocks to 209 in 3,000 seeds, and found
a deadlock in the same 3,000.

The mutation that ignores the watermark of commit votes needs an attestation that arrives after a vote for a recovery
block. Random scenarios detected it in seed 230 at first, and after later changes to consensus not within three minutes
of search. The mutation tests therefore use one scenario with a colluder, no acks, votes 400 ms late and a minute of
selective loss. It detects each of the seven mutations within three seeds, and also runs without a mutation.

## When P4 applies

- A node's own `is_caught_up` and signing status decide when it is up, so a node that never reports them would switch the
  check off. Two more checks close that: it must be up 6 s after it is connected to a quorum, and a run does not end
  until every honest node is up.
- The bound on the lag uses real time. The 3 s for a new final block exclude the slots of proposers that are audible but
  not up: 14 consecutive colluders hold 10.5 s of slots, and nobody can make them propose. Dead proposers are not
  excluded, because backups replace them.
- An election can raise the Byzantine share of a set to a third, for example by replacing a large honest stake. Ending
  such runs would lose their handoffs, so the adversary gives up keys instead. The first version restarted such a
  validator with a watermark above its forged votes. Their sources were not justified, so it could never vote again, and
  seed 62351 halted for a reason outside the model.

## Model check

A validator's knowledge is not part of the state: it may use any subset of the existing certificates. Two reductions
keep the search small without assuming that the signer is correct. Both use the signer's transition table, which is
computed by calling the signer.

| reduction | effect |
|---|---|
| Forget a signature once its statement is certified or can no longer reach a quorum | One handoff over two branches of 4 blocks has 3.4 million states, and takes 30 s on one thread. |
| In the signer model, forget a forbidden statement once no reachable signer state accepts it | From no result in 10 minutes to 99 states, for two branches of 6 blocks. |

Two larger configurations did not finish in 40 s and are left out: 4 blocks with a handoff after each, and a fork at
the root with 2-block terms. `FinalizeAboveTerm` needs a fork at the root, so the configuration with three branches has
one; with the fork at genesis and 5 blocks, the search found no counterexample in 2 minutes.
