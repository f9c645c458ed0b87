# Bounding a terminal's catch-up by rule

## Problem

Three days of catch-up took 3.6 KB only while keys rarely changed. A step needs a quorum of the trusted set on a later checkpoint. With 14 seats that withhold their
signatures, one honest seat that is offline or has destroyed its key by our runbook leaves no quorum. A model gave 1,728 steps, which is 2.4 MB and minutes on a terminal.
The election did demote seats that had not signed, but had two holes. A Byzantine owner could rotate, sign with the new key, and keep its seat. And demotion needed
proposers with a quorum, so 14 seats that never propose and one that is offline turned it off.

## Options

| option | why it lost |
|---|---|
| A fee or a waiting time for `RotateVoteKey` | it delays the removal of a stolen key, and 14 rotations a day already end every set's reach |
| A threshold of one third for a step | a step must keep a quorum of the trusted set |
| Only change the runbook, so that retired keys keep signing | 12 steps in the model, but one offline seat still blocks every step |
| Bar an owner for 144 terms after one missed checkpoint | it needs new state per owner, and an honest outage of 150 s costs 6 hours |
| A succinct proof | a zkVM took 182 s and 48 GB for part of one epoch |
| **An owner ranks last unless all its keys that were seated in the last 144 terms sign** | |

The chosen rule adds no state, because key records already have their last seated and last ready terms. It only changes ranks, so without standby candidates nobody
loses a seat, and the bound does not hold. The proposers' threshold fell from a quorum to more than half, which still includes 9 honest seats.

## The planner had to change too

The first guess was that the rule alone suffices, because withholding yields a set without Byzantine members. On paper the greedy planner jumps over that set: the
adversary withholds in every fourth term, and signs in between. Scanning all checkpoints for the true furthest one would read 144 roots of 13 KB per step. Instead the
planner looks two sets ahead when its own step is shorter than 144 terms. The binary search always ends just before a checkpoint without a quorum, so that is enough.

A test with a short unbonding period found that a released key had the duty, but could no longer sign. Such keys are exempt.

## Result

`tilbury bench-catch-up --epochs 1728`: `rotation` 10,676 bytes and 6 signature checks; `adversarial` 47,351 bytes and 22. The adversary of that history is the worst that we
found, not a proven maximum. The bound is 51 steps.
