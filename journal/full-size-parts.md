# Full size with AVX2 signatures and execution in parts (8ef48e7f)

## Question

Four seats on one machine carry the surge at a p99 of 2.1 s. One machine cannot run 45 seats above 20,000/s. Do 45 separate machines carry it too,
and if not, at which rate do they give way, and what gives way first? The smallest cluster that answers this is the target's own: 80 machines.
