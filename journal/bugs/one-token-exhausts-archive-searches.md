# One token's look-ups stopped others' archived proofs

**Found by.** Model testers who wrote none of the product: `gateways/lookups_of_one_token_exhaust_archive`.

**How it showed.** 16 requests per second gave other customers `overloaded`.

**Cause.** All searches waited in one queue, and a request adds 32.

**Fix.** Each client has a queue of its own before the shared one. A search that has waited there for 2 s is refused.

**Cost.** The customers of one edge still share a queue.

**Test.** Only the case; CI has no test of it.

**Wrong guesses and rejected options.** The queue alone did not pass the case. The guess is that each search of the flood started just before its
deadline, and that its cancellation closed the pool's connections.
