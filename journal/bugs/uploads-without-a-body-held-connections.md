# Uploads without a body excluded every other client

**Found by:** a model tester of the core.

**How it showed:** With all connections stopped after their headers, 80 of 80 other requests got 503.

**Cause:** A connection was busy from the end of its headers, and only idle ones were replaced.

**Fix:** It counts as idle until its body has arrived.

**Cost:** At the connection limit, an upload that takes over 1 s can be closed.

**Test:** `new_connection_replaces_an_upload_without_a_body`.
