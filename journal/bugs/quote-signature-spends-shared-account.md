# A quote's signature spends a shared account

**Found by.** Model testers who wrote none of the product: `repro/open/` leads/sponsor_signature_spends_shared_account and
false_threshold_lets_quote_spend_shared_account.

**How it shows.** A sponsor's or a customer's signature completed a payment of 1,000,000 USD from a 2-of-2 account.

**Cause.** A key counts for every party whose signer it is. The dealer checked nothing, and the customer asked one gateway.

**Fix.** Both check the claim of every answering gateway, and a majority must answer for a shared dealer. No proof of an account's signers
exists yet, so gateways that all lie remain a known issue.

**Cost.** A silent gateway adds 1 s. A shared dealer's quote fails retryably while half of the gateways are down.

**Test.** `sponsor_does_not_sign_for_an_account_whose_signer_it_is`, `one_honest_gateway_stops_a_quote_that_the_customer_would_complete`.
