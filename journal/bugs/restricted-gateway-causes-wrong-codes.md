# Restricted gateways cause wrong error codes

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/second_hold_request_gets_forbidden, and a later tester's
restricted_gateway_causes_wrong_error_codes.

**How it shows.** `hold_exists` and a revoked exchange were `forbidden`; a token that may not submit was `unknown`.

**Cause.** A refusal of another account's receipt was taken for a missing permission, and the service dropped the code.

**Fix.** Each is mapped to its cause.

**Cost.** None.

**Test.** `remittances::restricted_access`.
