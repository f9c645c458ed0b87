# A consumer's database of an earlier development build did not open

- **Found by:** a model tester of the clients.
- **Symptom:** A bridge's database that a build of 17d6ad8 had written failed with "no such column: undated_start_time_ms". One of 0.2.0 opened.
- **Cause:** Format 3, which was unreleased, gained two columns and a table without a new version number.
- **Fix:** The writers that use them add them where they are missing. The migration to format 3 calls the same function.
- **Cost:** None. That build named its second marker differently, so only the first one protects the first start.
- **Since format 4:** Only released formats are converted, so that function and its test are deleted.
