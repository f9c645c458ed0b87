# One dead address of a host name blocked clients

- **Found by:** a model tester of reports.
- **Symptom:** With a first A record that drops packets, no request reached the second.
- **Cause:** The HTTP client tries addresses in turn, and the request timed out first.
- **Fix:** The resolver races connections to the addresses, 250 ms apart, and lists the winner first. `connect_timeout` was
  rejected, because it also limits the TLS handshake of a slow link.
- **Cost:** One more TCP handshake for each connection to a name with several addresses of one family.
- **Test:** `address_that_drops_packets_is_not_first`.
