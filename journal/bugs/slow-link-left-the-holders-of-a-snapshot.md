# An empty node on a slow link left the holders of its snapshot, and then waited 30 s

- **Symptom:** A node without seeds was downloading a snapshot from four validators at 4 Mbit/s. One of them offered a newer snapshot, so the
  node discarded its chunks and excluded the others. The new holder was paused, and the node had a ledger 30.9 s later.
- **Cause:** Without a ledger only seeds stood in for the seats. With none, every snapshot counted as one whose holders may all be faulty, so the
  node never measured its own link, and priced each other snapshot at 1 Gbit/s. The holders that it left stayed excluded until the sync ended.
- **Fix:** While no seed is connected, the genesis validators stand in for the seats. And a sync that has abandoned a snapshot ends after 4 s of silence instead
  of 30 s, so that the next one asks those holders again.
- **Cost:** After such an abandonment, an outage of 4 s costs a new round of catalogs. The stored chunks stay.
- **Rejected:** Counting seeds and genesis validators together would let the retired keys of an old chain outnumber the operator's choice. Ending early
  whenever any peer is excluded would let one liar end every sync on a link whose fragments take over 4 s.
- **Test:** `node_without_seeds_does_not_leave_a_genesis_validator_for_another_peers_snapshot` and `holder_that_was_left_for_its_slowness_replaces_a_silent_successor`.
