# Named batches and statements failed on slow links

- **Found by:** a model tester of the payer.
- **Symptom:** At 512 kbit/s every run ended with "no answer within 5s".
- **Cause:** The call ended before its timeout could double, and the page never shrank.
- **Fix:** Pages shrink, and an attempt that times out while bytes arrive does not end the call, up to four times for each
  gateway.
- **Cost:** A gateway that trickles, with no other that works, fails a call after about two minutes instead of 5 s.
- **Test:** `page_shrinks_until_the_link_carries_it`.
