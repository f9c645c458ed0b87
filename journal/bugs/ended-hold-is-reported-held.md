# A retried authorization is `held` after its hold has ended

**Found by.** Model testers who wrote none of the product: `repro/open/` limits/ended_hold_is_reported_held.

**How it shows.** After a release, the service answered `held` and `hold create` exited with 0.

**Cause.** Both reported the placement's receipt, which says nothing about the present.

**Fix.** The service answers with the hold's present status, and the command fails with `hold_ended`. A placement in a block after the
request needs no further proof.

**Cost.** A retry or `GET` of an open hold waits for a present block. Callers see three new statuses.

**Test.** `repeated_authorization_has_the_present_status_of_its_own_hold`.
