# The npm package reported 12.50 EUR as 1250 of "#2"

**Found by.** A model that read the code. A model tester of the clients then showed it.

**How it showed.** A client that had not fetched the governance proof gave amounts of later assets in base units, and the
till stored them.

**Cause.** Only `signPayment` learned new assets, and a restored client forgot them.

**Fix.** Each `fetch` method proves the asset list when a response needs it. The till opens invoices in such assets, and
converts its stored records.

**Cost.** Two more requests, once per process and new asset.

**Test.** `pay-on-cluster.js`, and "a state of release 7d4f95d continues" in `till.test.js`.
