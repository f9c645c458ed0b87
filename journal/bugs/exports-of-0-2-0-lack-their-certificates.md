# Validators that all move with exports of 0.2.0 leave the chain halted (an upgrade step)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** All four validators exported with 0.2.0 and imported with this release, while the gateway was upgraded too. Every node
  said `ready`, and no block followed until an old machine was started as a follower.
- **Cause:** Neither an export nor a gateway of 0.2.0 holds the certificate of the watermarks' round. Only the old disks do.
- **Fix:** None is possible on the new machines. Signing below the watermark, or entering its round without the certificate, forgets
  locks and can revert a decided block. Refusing such exports would break each single move, whose old copy is already fenced. The
  runbook now says to export with this release, and how to end the halt. The validators [no longer say `ready`](ready-without-the-certificate-of-its-round.md),
  and name the missing certificate.
- **Test:** `seat_signs_nothing_without_the_certificate_of_its_round_watermark`. Exports of 0.3.0 and later carry the certificate.
