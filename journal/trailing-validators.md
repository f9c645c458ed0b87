# Why a starved validator did not follow the chain

## It verified what it then skipped

Validators whose hosts withheld 1.7 of 4 cores trailed by 4.6, 8.4 and 16.6 s, although they [skip signatures](skipped-signatures.md). The second one needed about 1,050 ms per block even while it imported downloaded blocks, which have no checks.

A batch is skipped only once an attested block with a child names it. By then it has been waiting for over a slot, and verification ahead had three threads whenever the ledger hashed a state or imported. So the node verified
the newest batches, for which it would never vote, on the cores that its ledger needed for the oldest.

| option | verdict |
|---|---|
| No verification while the node is not caught up | Too late: that is three blocks behind |
| None while a skipped block is unexecuted | It can deadlock, because that block's ancestor may still need its checks |
| **The same, and during an import, but only while the ledger has a job** | Chosen. A job ends, so liveness does not depend on it. A relay request still gets its thread |

Five real seats with 4 cores carried about 330,000/s. One was limited to 1.7 cores, where the others used 2.7 to 3.0. In three alternating runs, it trailed by 6,445, 4,089 and 4,631 ms before, and by 1,051, 1,475 and 777 after.
*After* also has [half of the cores for the ledger](deferred-execution.md#spreading-the-work).

On 80 machines, the surge then had no violation of P4, with hosts that withheld up to 2.0 cores. With 1% loss, four validators that lost 1.6 to 2.9 cores trailed by 3.0 to 6.5 s, and in a flood six did, by up to 31 s.
A node whose ledger alone is slower than the chain cannot follow, which stays a known issue.

## Its snapshot took the host's share

With 14 seats crashed, every other seat must vote. In such a run at 100,000/s, the last voter of the late blocks was mostly one of three seats, and finality stalled for 3.5 s. Those were exactly the seats that were still writing a snapshot
of 100 million accounts, until 26, 38 and 55 s into the run. Their hosts were slow, which explains both, so the snapshot's share of the delay is an inference. In another run, one of them computed with 2.3 cores at 40,000/s, against a median of 0.74.

A low priority cannot help there. The guest sees an idle core, and the host charges its time to the whole machine. So snapshots and deltas now pause while a block is being checked, for at most four fifths of the time, because a snapshot
retains an old state. Pausing during every job of the ledger was rejected: at 250,000/s, deltas would be about five times slower on healthy nodes. **The gain is not measured.**

The capacity also counts a third of the *connected* stake as expendable. With 14 seats down, it therefore ignores ten seats that the quorum needs, and one block of 358,000 took such a seat 2.6 s.
