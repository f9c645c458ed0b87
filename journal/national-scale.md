# The national load on separate machines

## Questions

One machine with 32 cores carries 15 seats at 20,000 transfers/s, and 4 seats at 250,000/s. Its links have delays, but no loss and no
congestion window. It cannot answer these:

1. Do 45 seats hold the p99 at 20,000 to 250,000/s on links that lose packets, also while a region fails?
2. Does a power loss of every node at that size lose anything, and how long does it stop the chain?
3. Do edges hold two million connections?

The smallest cluster for the first two has one machine for each of the 45 seats and 15 standby validators, with the target's 4 cores, ten
gateways with 6 cores, and ten client machines with 8.
