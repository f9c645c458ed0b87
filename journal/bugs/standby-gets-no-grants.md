# A standby behind failed links gets no grants (open)

- **Found by:** a model tester of the node.
- **Symptom:** A standby that starts with sessions to less than a quorum stays `not caught up`, although its peers could relay. By the
  code, it then signs no checkpoint, and so is not elected. An elected one does get grants.
- **Cause:** Seats relay and grant only for keys with a seat in a known set. Anyone can connect with a new vote key, and each grant
  costs a verification, a signature and an entry that must not be evicted.
- **Fix:** Not attempted. Consensus would need the ledger's candidates to bound that work, and requests of standbys were part of the
  [storm](requests-for-grants-slow-a-restart-of-all-nodes.md) after a restart of all nodes.
- **Test:** `known_issue_standby_behind_failed_links_never_ends_its_wait` is expected to fail.
