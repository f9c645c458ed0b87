# An import stopped at 32 stores

**Found by:** a model tester of storage.

**How it showed:** A new gateway with distant peers never imported its oldest receipts, and logged nothing.

**Cause:** Headers arrive newest first and stores grow upwards, so each page of headers started a store.

**Fix:** A range that starts at missing headers waits until their download has stopped. It cannot wait for ever, because
validators lack the oldest headers. A store now also takes blocks above a gap, and many gaps are filled oldest first, which needs
one store. Reaching the limit is logged.

**Cost:** The import of a new gateway can start 10 s later.

**Test:** `import_waits_for_the_older_headers_of_its_range` and `import_takes_more_ranges_of_a_source_than_there_are_stores`.
