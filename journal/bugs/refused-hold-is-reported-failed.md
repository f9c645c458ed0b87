# A hold whose key was refused is reported as failed

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/refused_hold_is_reported_failed.

**How it shows.** With a full key quota, `hold create --no-retry` said `failed`, and later placed the hold.

**Cause.** The hold's copy of the outcome rule lacked the refusal codes.

**Fix.** Holds and quotes share `NamedOrder::execute_action`, which answers `refused_by_ledger`.

**Cost.** None.

**Test.** `refused_key_is_no_failure`.
