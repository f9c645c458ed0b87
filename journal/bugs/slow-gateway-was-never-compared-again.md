# A gateway that was slow once was never compared again

**Found by.** Reading the fix that made queries compare their gateways.

**How it showed.** After one comparison over 0.5 s, `serve` left that gateway out for the rest of its life, and so would not have frozen on a fork that only it showed.

**Cause.** Only a subscription's audits measured a slow gateway again.

**Fix.** A query that skips a slow gateway compares it in the background, one comparison at a time. Terminals, npm, C and the relayer do not use this path.

**Test.** `gateway_that_was_slow_once_is_compared_again`.
