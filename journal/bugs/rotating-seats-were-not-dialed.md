# In a closed mesh, seats that were rotating their keys never reconnected

**Found by** a model tester who wrote none of the product: `validators/closed_mesh_rotation_halts_chain`.

**How it showed.** All four owners had recorded new endpoints. After a pause, the old nodes had no sessions with each other, and the chain halted.

**Cause.** A seated vote key was admitted, but only listed network keys were dialed.

**Fix.** While any seat has a replaced key, a closed node also dials unlisted endpoints, and still admits only a proof of a member's vote key. It
keeps that seat's earlier endpoint as a known peer, and after a restart learns it from its peers.

**Cost.** During a rotation, a closed node opens connections to the addresses that its listed peers pass on.

**Test.** `seats_reconnect_after_all_owners_have_recorded_new_keys_and_endpoints`.

**Wrong guesses and rejected options.** Listing the earlier network key would admit a leaked one. Storing both endpoints on chain would not help a
chain of version 4.
