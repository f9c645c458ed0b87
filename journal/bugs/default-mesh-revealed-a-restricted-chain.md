# One validator without `network.peers` made a restricted chain public

**Found by** a model tester who wrote none of the product: `limits/default_mesh_bypasses_restricted_gateway`.

**How it showed.** An unlisted node downloaded all blocks from it, although every other node was closed.

**Cause.** The default was `any`.

**Fix.** Handshakes report a closed mesh. Without the setting, a node that is no gateway closes its own once over a third of the candidates report
one, and stores that.

**Cost.** It then refuses its own unlisted gateways, and logs what to set. It is open until it has first met those validators, and 0.4.0 reports
nothing.

**Test.** `validator_without_a_peers_setting_closes_its_mesh_with_the_others_and_keeps_it_closed`.

**Wrong guesses and rejected options.** A required setting would stop every node of an open network at its upgrade, and 0.3.0 rejects that key after a
rollback. Following a single closed peer would let one validator cut off the others' gateways.
