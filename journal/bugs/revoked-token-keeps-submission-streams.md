# A revoked token kept all submission streams

**Found by.** Model testers who wrote none of the product: `gateways/revoked_token_keeps_submission_streams`.

**How it showed.** Other customers got `overloaded` until a restart.

**Cause.** The token was checked per message, and its refusal closed nothing.

**Fix.** The stream checks its token twice a second, and closes.

**Cost.** One timer per stream.

**Test.** `revocation_closes_an_idle_submission_stream`.
