# A read-only gateway denied archived receipts after an outage

**Found by.** Model testers who wrote none of the product: `environment/archive_outage_makes_reader_answer_pruned`.

**How it showed.** An archived receipt got `unknown`, `not_found` and `pruned`.

**Cause.** It pruned heights that it had never listed, and took its old catalog for the archive's content.

**Fix.** It retains what it has not seen archived. Heights that leave the disk otherwise count as missing only after a later, successful listing,
which the request triggers.

**Cost.** A read-only gateway's disk grows during an outage.

**Test.** `read_only_gateway_retains_what_the_archive_lacks`, `heights_that_are_lost_during_an_outage_of_the_archive_are_not_denied`.
