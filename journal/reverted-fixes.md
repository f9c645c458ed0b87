# Does the simulator find the validators' bugs without their fixes?

## Method

[`reverted-validator-fixes.patch`](patches/reverted-validator-fixes.patch) disables one fix at run time, selected by an environment variable:

```sh
git apply journal/patches/reverted-validator-fixes.patch
REVERTED_FIX=V2 cargo test -p tilbury-simulator --test simulation eight_invalid
```

| value | what it disables | test | with the fix | without it |
|---|---|---|---|---|
| `V1` | halved proposals, single requests, late blocks during a recovery, and the limit of a stall's backlog on full links | `stall_admits_no_backlog_that_full_links_cannot_drain` | p99 of 33.2 to 34.5 s after a pause of 30 s, in seeds 0 to 5 | 45.8 to 50.7 s |
| `V2` | the separate limit of rejected blocks' certificates, and the repeated aggregation | `certificates_of_eight_invalid_blocks_do_not_halt_the_chain` | longest stall 2,023 ms | `FinalityStalled` at 18,730 ms, in 2 of 4 seeds |
| `V4` | the election's check of heartbeats | `crashed_standbys_halt_only_a_chain_of_version_4` | passes | `NoRecovery` in 4 of 4 seeds |

These are scripted scenarios. Random seeds were not run without the fixes.

## What the first attempt showed

Only V4 was found. The two tests of slow links passed without the fix for V1, and **their check could not fail**: `max_stall_ms` counts only while a quorum has no fault, and
every seat had a limited link. They now measure the time between final blocks from the event log. They still pass without the fix, because 10 Mbit/s is enough in this model.

The simulator finds the part of V1 in which a stall raises admission. It does not reproduce the halt of minutes after a surge: surges on 2 to 10 Mbit/s gave identical
runs with and without the fix. After a stall on 5 Mbit/s, the longest gap was 18.6 s without the fix, and [13.6 s with it](bugs/overload-outlasted-its-load.md).

The adversary had no attack for V2. `CertifyInvalid` follows the tester's script, and found the halt at the fourth attempt:

| attempt | why the chain continued |
|---|---|
| The forging seats sent statuses | Backups waited for them, so the rounds took the fallback order |
| Silent seats, and every certificate broadcast at once | That included the honest backup's, which ended the round first |
| Only the invalid blocks' certificates | One half had acked with less than a third of the stake, so the other half did not join |
| The forging seats' acks as well | It halted |

The other parts of V2, a forged grant and an indirect vote, have only unit tests.
