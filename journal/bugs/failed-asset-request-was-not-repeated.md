# A consumer asked for a new asset only once

- **Found by:** a model tester of clients.
- **Symptom:** After 10 s of HTTP 503, a bridge printed every later payment of 12.50 EUR as 1250 of asset #2.
- **Cause:** The request counted as made before it had succeeded. Likewise, `terminal --invoices` read its file with a stored list.
- **Fix:** A background task repeats the request until a proof defines the asset. `--invoices` requests the list first.
- **Cost:** One request at such a start.
- **Test:** `webhook_sends_a_new_asset_in_its_own_unit_despite_a_hangup_and_a_closed_standard_error`, which does not make the
  request fail.
