# A survivor that had followed the chain before its sync could not restart it

- **Found by:** the project's known issues.
- **Symptom:** `signer recover --final-block` failed on most validators.
- **Cause:** By reading: the survivor's old statements raised their round watermarks. The certificate that opens that round was neither sent nor accepted, because its
  block was below the final one.
- **Fix:** A node sends such a certificate to peers that do not sign. A recovering node enters the next round, and acks the final block there.
- **Cost:** One more message per status of such a peer. A survivor that has restarted since its sync has dropped the certificate, but also those statements.
- **Test:** `recovered_seats_certify_the_named_final_block_if_the_only_certificate_is_below_it` and
  `survivor_shows_its_certificate_from_before_a_sync_to_a_seat_that_does_not_sign`. It was not run with real processes.
- **Elsewhere:** npm, C and the relayer have no such code.
