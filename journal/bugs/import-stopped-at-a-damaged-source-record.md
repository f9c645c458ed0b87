# One damaged record at a source stopped an import

**Found by:** a model tester of storage.

**How it showed:** 202 heights stayed missing, of which the source served 173.

**Cause:** The importer always restarted at the first height of the gap.

**Fix:** If no source serves the start, the importer searches for the next readable height with doubling steps. A source also
returns the intact part of a page.

**Cost:** A few failing requests every 10 s while the damage lasts.

**Test:** `import_passes_the_blocks_that_its_source_cannot_read`.
