# An npm till could release goods after its client had frozen

**Found by.** A model that tried each bug of the Rust terminal on the connectors.

**How it showed.** In a scripted lane, a payment that was verified but not yet stored settled its invoice after the freeze.

**Cause.** Changes wait for earlier ones to be saved, and a search or an acceptance can verify a conflict meanwhile.

**Fix.** The change that applies payments and audits first tests for a freeze. The watcher yields no page of a gap after one.

**Cost.** None.

**Test.** `till.test.js`: "a frozen till opens and releases nothing".
