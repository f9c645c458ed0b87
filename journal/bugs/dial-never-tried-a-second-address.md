# A dial never tried a name's second address if the first was another service

**Found by** a model's reading of the dialer, and confirmed by the test.

**Symptom.** A peer was never reached if the first address of its name accepted connections, and was another node or service.

**Cause.** The addresses raced only up to the TCP connection, and each dial started with the first. The three connections of a session also
raced separately, so they could end at different hosts.

**Fix.** All three go to one address. After a failed handshake the dial continues with the others, up to 8, unless the expected peer itself has refused.

**Cost.** A silent service delays each dial by 4 s.

**Test.** `connects_although_the_first_addresses_of_a_name_are_other_services`.
