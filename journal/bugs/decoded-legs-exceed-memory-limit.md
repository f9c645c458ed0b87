# Decoded legs took 60 times their counted size

**Found by.** Model testers who wrote none of the product: `transactions/decoded_legs_exceed_memory_limit`.

**How it showed.** 24 requests of 3 MiB raised an edge's memory by 3 GiB.

**Cause.** Only the body was counted, and a leg of 2 bytes decodes to about 120.

**Fix.** Decoding stops at 32 MiB per request, and the result counts against the pool. An edge keeps transactions encoded. The case now adds 226 MiB
to a gateway, and 242 MiB to an edge.

**Cost.** A new limit per request.

**Test.** `submission_that_decodes_to_many_times_its_size_is_refused`.
