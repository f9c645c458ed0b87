# Open: a consumer's database of an earlier development build does not open

- **Found by:** a model tester of the clients.
- **Symptom:** A bridge's database that a build of 17d6ad8 had written failed with "no such column: undated_start_time_ms". One of 0.2.0 opens.
- **Cause:** Format 3, which was unreleased, gained two columns and a table without a new version number.
- **Why it is open:** Only released formats have migrations. None was attempted for this one.
- **Test:** `known_issue_database_of_a_development_build_opens`, which drops that column from a new database.
