# Verifying a duplicate transaction once

## Problem

A client that gets no answer sends the same bytes to a second gateway, so the transaction is in two batches, and each validator verified it twice. That is rare in the national mix: 1% are sent again, and nine in ten of those are signed again.
But resubmissions come in floods when gateways are slow, which is when validators are short of CPU time too.

An ID excludes the signatures. So a cache of verdicts by ID would accept any signature for a known transaction.

## Options

Only the last was built. The other costs are estimates.

| option | verdict |
|---|---|
| Remove duplicates inside one group | A resubmission arrives hundreds of milliseconds later, and a group spans about 25. |
| A set of keyed hashes of the ID and the authorization | About 30 ns more per transaction for the hash, and a verdict would depend on a secret and on whole 128-bit writes between threads. |
| A set of the signed bytes themselves | 128 bytes per signature, copied for every transaction. |
| Switch a cache on when a sample finds duplicates | It saves the 25 ns below, but adds a mode that tests and load seldom reach. |
| **An index from the ID to a position in a verified batch, and a comparison of all bytes** | Chosen. The index is 8 bytes per slot and may hold anything: only the comparison accepts. It keeps no batch alive. |

Only a batch whose signatures are all valid is indexed, because the search for invalid signatures stops at the first. A relay that creates hints skips nothing, since hints come from the verification.

## Result

CPU ns per transaction, on three threads of a busy AMD EPYC (Zen 5) that share one index, in groups of five batches of 400. Each cell has three runs.

| | ns |
|---|--:|
| the index alone, for 1.2 million new transactions | 27; 20; 25 |
| a new transaction with its signature (IFMA, no hints) | 2,906; 2,807; 2,934 |
| a duplicate | 263; 263; 252 |

So without duplicates it costs about 0.25% of a validator's time, and it pays from about 1% of duplicates on. A flood of resubmissions was not run in a cluster.
Two copies that are verified at the same time are both verified, and so is one whose first batch has left the pool. A sender who grinds IDs can evict slots, which costs what every duplicate cost before.

`forged_signature_with_a_known_id_is_refused` fails if the comparison uses the ID, and `transactions_of_an_invalid_batch_are_verified_again` fails if an invalid batch is indexed.
