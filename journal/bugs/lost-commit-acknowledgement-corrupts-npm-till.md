# A save that committed and then rejected corrupted an npm till

- **Found by:** a model tester who wrote none of the product: `libraries/lost_commit_acknowledgement_corrupts_npm_till`.
- **Symptom:** Every later start threw "records have 1 payments, expected 0".
- **Cause:** The store took a rejection for a rollback, and its next save wrote the old progress beside the new rows.
- **Fix:** The next save also writes the previous value of every record of a rejected one.
- **Tests:** `till-storage.test.js`: "a save that commits and then rejects ...".
