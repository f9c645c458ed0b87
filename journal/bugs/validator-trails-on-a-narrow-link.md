# A paused validator on a narrow link sometimes trailed for 16 to 22 s

**How it showed.** 4 seats on the reference network carry 3,000 transfers/s, and 30,000/s for 30 s. One has 100 Mbit/s, and is paused for 5 s
in the burst. It must be within 3 blocks after 12 s. The time had two modes:

| commit | runs | seconds |
|---|--:|---|
| e9de842 | 8 | 7.0 to 9.2 |
| b22a8fe and d15afc3 | 6 | 6.0 to 7.7 |
| b22a8fe and d15afc3 | 3 | 16.0, 16.1, 18.9 |

**How it was found.** A log of the sync's requests showed 78 MB in a slow run, and 26 to 32 MB in six fast ones: the node also lacked the batches of the
blocks *after* its pause. A log of every received batch, by channel, then showed why. In MB/s, in a run of 22.4 s:

| seconds after the pause | responses to fetches | of those, duplicates | sync | gossip, of 5.2 sent |
|---|--:|--:|--:|--:|
| 1 to 5 | 6.4 | 3.8 | 4.4 | 0.05 |
| 5 to 11 | 7.0 | 6.9 | 3.5 | 0.07 |
| 13 to 20 | 0 | 0 | 3.9 | 6.2 |

**Cause.** Two faults, and a race that triggers them. The proposals that were queued during the pause can start fetches of their batches just before the sync starts.

1. A sync stopped new fetches of batches, but did not end the running ones. They lasted until the import of their blocks.
2. The fetcher asked a peer again 800 ms after the round trip, even while that peer's response was arriving. Four peers each queued a block of 3.4 MB
   per second. Fetches precede gossip on their connection, so all gossip expired, and the queues took 5 s more to drain.

Both faults are in e9de842. It took 9.0 and 23.1 s in two further runs on a busy machine, without a trace. Why the slow mode was rarer there is unverified: with one range
in flight, its first import probably ended the fetches sooner.

**Fix.** The sync suspends the running fetches, and a peer is asked again only 800 ms after the latest batch of its response. Such a
peer stops counting against the block's limit of three requests as before, so a trickling one blocks nobody else.

**After the fix**, on 4 cores of a machine with a load of 50 to 135:

| clusters on those cores | seconds |
|--:|---|
| 1 | 7.1 |
| 2 | 7.1, 7.8, 7.9, 9.0, 9.5, 11.7, 12.1, 12.8, 13.2 |
| 3 | 8.3, 9.6, 10.1, 10.9, 14.7, 15.8 |

The 13 analysed runs, which include the five above 12 s, synced 17 to 37 MB, so none had the slow mode. Three of those five were inspected, and spend seconds with little or no sync traffic, probably
for CPU time. Hedges still duplicate up to 14% of the bytes on such a link. No idle machine was measured.

**Tests.** `sync_suspends_a_running_fetch_of_batches_until_it_has_failed` and
`peer_is_not_asked_again_while_its_response_arrives_and_does_not_block_other_peers`. A scaled-down simulation did not show the slow mode, with or without
lost gossip. Its links serve the classes by strict priority, and real connections share a link.

**Wrong guesses.** Hedges duplicated only 5 of the 78 MB. The mempool discarded nothing. One range at a time took 14.0 and 15.1 s.
