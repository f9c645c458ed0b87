# One gateway of 0.4.0 ended the rollback check while the other was overloaded

- **Found by:** A model, by reading `rollback.js`. It was reproduced with scripted gateways.
- **Symptom:** One URL answered 404, and the one with the position 503 three times. Restored records released the payment again after 0.4 s. The till
  then asked that gateway nothing until its next payment, whose round ended at the 404.
- **Cause:** A failing gateway got three attempts, although a silent one got 5 s. A refusal also counted as a stored position for all gateways.
- **Fix:** After any answer, a failing gateway is asked again until the round's deadline. After each audit, every gateway that lacks the latest
  position gets it.
- **Rejected:** Waiting until that gateway answers. A stopped one would end all sales during a rolling upgrade, so a longer outage remains
  `restored_npm_till_needs_a_gateway`.
- **Cost:** With a stopped gateway, the check takes 1 s, or 5 s if the others are of 0.4.0. That gateway gets one request per audit.
- **Tests:** `till-rollback.test.js`: "a refusal after ..." and "a gateway that has missed the rollback check ...", which failed before.
- **Elsewhere:** The C example had the first half (`check-c-library`: "beside a gateway that stores no positions"). The relayer stores nothing.
