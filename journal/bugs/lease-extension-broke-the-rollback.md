# Release 0.3.0 rejected a signer file with a lease extension

**Found by** a model tester who wrote none of the product: `runbook/rollback_loses_signer_file_with_extended_lease`.

**How it showed.** Two of four seats were rolled back during round trips of 3.4 s. Both were fenced, and the chain halted.

**Cause.** The extension reused the byte of `has_open_grants`, which 0.3.0 accepts only as 1.

**Fix.** That byte is at most 1 again. The whole value is in the first byte of the file's padding, within the same sector and checksum.

**Cost.** After a rollback to 0.4.0, that release waits as for an extension of 1.

**Test.** `lease_extension_survives_restarts_and_has_the_encoding_of_open_grants_for_0_3_0`.

**Wrong guesses and rejected options.** Reading 1 as the longest extension needs no new field, but makes each such restart wait for 12 s.
