# A gap was never filled on a slow link

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** At 128 kbit/s, the same page of 114 KB was abandoned 12 times.
- **Cause:** Each search had a new client, 5 s, and pages of 256 receipts.
- **Fix:** A timeout while bytes arrive divides that gateway's page length by four, and a fast full page doubles it. A timeout on
  silence alone would let a gateway trickle for ever.
- **Cost:** The first pages on such a link still time out.
- **Test:** `page_shrinks_until_the_link_carries_it`.
