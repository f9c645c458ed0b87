# Unknown query parameters were ignored

**Found by:** a model tester of the ledger.

**How it showed:** `/v1/accounts/ADDRESS?at_height=1` returned the current state.

**Cause:** Only handlers with parameters read the query.

**Fix:** Every other API route refuses one. The status page's files do not, because links to it carry tracking parameters. No
released client sends a refused parameter.

**Cost:** A health check that appends a query must drop it.

**Test:** `bad_path_or_query_is_refused_with_its_cause`.
