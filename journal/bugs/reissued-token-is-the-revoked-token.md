# The replacement of a leaked token was the leaked token

**Found by.** Model testers who wrote none of the product: `gateways/reissued_token_is_the_revoked_token`.

**How it showed.** Repeating `token issue` printed the same text.

**Cause.** Ed25519 is deterministic, and the grant had no nonce.

**Fix.** Format 2 has one.

**Cost.** See replaced-signer-keeps-token.md.

**Test.** `customers_pay_sell_exchange_and_hold_with_tokens_for_their_own_accounts`.
