# A survivor with every final block could not restart the chain

**Found by** a model tester who wrote none of the product: `limits/synced_survivor_cannot_restart_chain`.

**How it showed.** All validators had lost their disks, and the only survivor had just synced. Each `signer recover` failed for lack of a certificate.

**Cause.** A node enters a round only on a certificate, and no final block records one. Every node was in the term's first round, whose parent was
below the final block.

**Fix.** With `--final-block`, the recovery completes in that round, and the recovered seats ack the final block in it. Those acks are an ordinary
certificate, so no message or rule of validity changes. Any seat with its old signer file has a higher watermark and cannot take part.

**Cost.** A block that was only committed is lost, as with an export. The seats sign again in rounds that they have used, so a node that holds their
old statements after all can have them slashed.

**Test.** `recovered_seats_certify_the_named_final_block_if_no_node_holds_a_certificate`.

**Wrong guesses and rejected options.** Sending the certificate with the sync does not help, because its block is above the final one and lost too.
