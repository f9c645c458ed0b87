# A forged certificate stalled an edge for 12 s at a time

**Found by.** Model testers who wrote none of the product: `leads/forged_certificate_stalls_edge`.

**How it showed.** The edge trailed its honest gateway by up to 24 blocks.

**Cause.** It fetched the sets of the unverified term while it held the light client's lock.

**Fix.** It fetches them with a copy, and locks only to apply a verified page.

**Cost.** Each catch-up page is verified twice.

**Test.** `forged_certificate_of_a_later_term_delays_no_block`.
