# A standby behind failed links gets no grants (intended)

- **Found by:** a model tester of the node.
- **Symptom:** A standby that starts with sessions to less than a quorum stays `not caught up`, although its peers could relay. By the
  code, it then signs no checkpoint, and so is not elected. An elected one does get grants.
- **Cause:** Seats relay and grant only for keys with a seat in a known set. Anyone can connect with a new vote key, and each grant
  costs a verification, a signature and an entry that must not be evicted.
- **No regression:** With 0.2.0, a standby that restarted with links to two of four seats was still `not caught up` after 30 s, and not
  ready on chain.
- **Attempt:** Without the three checks for a seat, in the requester, the relay and the grantor, the standby ends its wait. But 100
  new keys with a session to one seat then made each of the other 44 seats verify and sign 133 grants per second, without end, on the
  thread of consensus. A node admits 256 such peers, and they need no stake. The change was not kept.
- **Rejected:** Grants for registered candidates only, or a checkpoint signature without a quorum's claims. Both bound that work, but
  both make a node electable that cannot reach a quorum. An election could then fill a third of the seats with nodes that depend on
  relays, which 0.2.0 does not provide. Today the standby loses only its turn, and the chain keeps a connected seat.
- **Test:** `standby_ends_its_wait_only_once_it_has_sessions_with_a_quorum`.
