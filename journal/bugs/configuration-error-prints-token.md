# Errors in a configuration printed its tokens

**Found by.** Model testers who wrote none of the product: `gateways/edge_config_error_prints_peer_token`.

**How it showed.** A missing bracket wrote the peer token to the log. A tester of this round found the same for `receipt_sources` and `replay
--endpoint`.

**Cause.** TOML's message quotes the line, serde's quotes a value of the wrong type, and the S3 client's quotes its URL.

**Fix.** The edge uses the node's format of TOML errors, lists of URLs have their own message, and an endpoint with credentials is refused.

**Cost.** None.

**Test.** `error_in_a_list_of_urls_omits_their_credentials`.

**Wrong guesses and rejected options.** The report took the node's format for safe. It hides the line, but not the value.
