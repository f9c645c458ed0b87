# Short, slow pages held a catch-up

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** One handoff every 4 s reached term 13 of 306 in a minute, beside an honest gateway.
- **Cause:** Only each page had a timeout.
- **Fix:** While another gateway is available, all pages share one timeout. Progress is kept. After a slow page of
  receipts, the next request goes to another gateway.
- **Cost:** A long catch-up visits each gateway once.
- **Test:** `catch_up_leaves_a_gateway_whose_pages_are_short_and_slow`.
