# A candidate's `SetEndpoint` kept another operator's gateway from starting

**Found by** three model testers.

**How it showed.** A candidate named the network key of a gateway, which then exited after each start with `vote_key_file is not
set`.

**Cause.** The check for a missing vote key took any candidate's endpoint as a statement about this node.

**Fix.** The mismatch is fatal only if genesis gives that owner this network key, or the local signer file names that vote key.
Otherwise it is a warning. The false address hides no true one, because the address book keeps an entry per key and address.

**Cost.** A validator that joined after genesis and has neither its vote key nor its signer file only warns.

**Test.** `candidate_that_names_the_network_key_of_a_gateway_does_not_stop_it`.
