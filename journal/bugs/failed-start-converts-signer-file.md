# A start that failed on its UDP port had already converted the signer file

**Found by** a model tester of the operator's tools.

**How it showed.** With the peer port taken for UDP, neither the new release nor 0.1.0 started, and the error did not say UDP.

**Cause.** The signer file was loaded, and so rewritten, before the listeners were bound.

**Fix.** The node locks the file, binds its peer and admin ports, and only then loads it.

**Cost.** None.

**Test.** `start_that_fails_on_its_udp_port_does_not_convert_the_signer_file`.
