# A slow second gateway delayed payments behind a proxy

- **Found by:** a model tester of terminals and the bridge.
- **Symptom:** Payments were 1.4 to 2.7 s late although the first gateway was fast.
- **Cause:** The standing connection polled every 57 s.
- **Fix:** It polls at the active rate while a receipt is expected.
- **Cost:** Twice the requests while an invoice is open, behind such a proxy.
- **Test:** `standing_connection_polls_often_while_a_receipt_is_expected`.
