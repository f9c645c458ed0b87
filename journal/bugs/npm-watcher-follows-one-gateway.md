# The npm watcher and till had three of the Rust terminal's faults of a single gateway

- **Found by:** a model that carried the Rust client's fixes into the package.
- **Symptom:** The watcher yielded a fork's payments although its other gateway proved a conflicting block. A new client took the first gateway's checkpoint. A
  till took its only gateway's lag for a fast clock, and shortened invoices.
- **Cause:** The package has its own driver around the shared verifier and rules.
- **Fix:** As in Rust: payments wait up to 0.5 s for a comparison with each responsive gateway, all checkpoint files must be on one chain, and a matching `Date`
  header confirms the local clock.
- **Cost:** One round trip and one pairing per other gateway before each page of new payments.
- **Limit:** Payments that fill a gap are not compared again. A browser sees `Date` from another origin only if the server exposes it.
- **Other copies:** The relayer already compared all gateways, and concludes nothing from a denial. The C example has no invoices.
  It now asks each other gateway for the block at its own height, which misses a shorter fork.
- **Tests:** `verifier.test.js`: "yields no payment of a chain that another gateway contradicts" and "adopts the highest checkpoint ..."; `till.test.js`: "the
  only gateway's lag ...".
