# Full size with multiproofs, commit feeds and warm connections

## Question

[The previous runs](full-size-parts.md) missed the surge's p99 by 580 ms, for causes that only separate machines show: cold connections, starved hosts and the largest payee's link. Each has had a change since.
How much of the miss is left? And what do 100 million accounts, a region's failure, a real terminal as the largest payee and 1% loss add? None of those has run on this code. It needs the target's 80 machines again.
