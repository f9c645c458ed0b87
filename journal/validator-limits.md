# Open bugs of validators, and why they remain

These were examined by reading the code. None of these options was built.

| known issue | option | why not |
|---|---|---|
| `gateway_of_a_longer_fork` | Ignore a longer fork that only a node without stake shows | A quorum that is restored from volume snapshots gets the same inputs from the original chain's gateway, and would continue its fork. [That was tried](bugs/fork-check-hid-the-surviving-gateway.md). |
| `crash_after_the_heartbeat` | A later proof of readiness | Whatever block holds the last proof, the seats can crash right after it. A third of a set's stake is then down, and P4 does not apply. |
| `one_account_fills_the_key_quota` | Reserve a part of the quota, and give each account a daily number of entries in it | It would stop one account. But accounts cost far less than the 75 million fees that fill the quota, so the same payer would use several. It needs a price that rises with the occupancy, which signed `max_fees` do not allow for. |
| `mesh_is_open` | Close the mesh when a gateway reports that it is restricted | One gateway's operator could then cut off every unlisted gateway. |
| | Default to `listed` | A configuration of 0.4.0 without the key would lose its gateways. |
| `isolated_node_reports` | Clear `is_caught_up` without peers | Gateways and edges serve reads only with that flag, so an outage of all validators would also stop the proofs of final payments. It needs a second field in the API. `is_ready` is false already. |
| `damaged_segment_destroys_both` | Always copy the block | It [doubles the disk traffic](slot-critical-path.md#writes) of a surge. Exposed writes once cost 72 to 85 ms, and the surge has a margin of about 60 ms. The loaded machine allowed no measurement. The block is not final, and the chain needs it only if no other node has it. |
| `skips_the_blocks_of_a_silent_holder` | Wait for the holder | A lost holder is silent too, and the gateway would then serve nothing. |

The backlog of a stall on slow links had [three attempts](bugs/overload-outlasted-its-load.md).

## One failure of the upgrade test

`released_chain_continues_after_an_upgrade` once had no block for 6 s after a start, under heavy load, and its traces were not kept. In a rerun at a load average of over 100,
all eight cases passed, with pauses of 3,090 to 3,977 ms. Of those, 3 s are the wait for leases. The check counts from each node's own start, so the
remaining 2 s must also cover the delay of the slowest seat's start. That machine's host withheld up to 59% of its CPU time, and stalled other clusters for 4 to 8 s.
That is the probable cause, and no fault of the product was found.
