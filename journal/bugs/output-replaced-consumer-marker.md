# `--proof` replaced a terminal's position file

**Found by.** A model tester of the clients.

**How it showed.** `--proof till.db.position` replaced the marker by which a terminal detects a restored database.

**Cause.** Protected files were recognized by their content, and a marker has no header. Nor has a webhook's position.

**Fix.** An output must not be the `.position` or `.webhook` file of an existing file.

**Cost.** None.

**Test.** `output_options_replace_no_key_or_journal`.
