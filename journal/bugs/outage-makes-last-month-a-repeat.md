# After an outage, last month's batch counts as a repetition

**Found by.** A model tester who wrote none of the product, during the fixes: outage_makes_last_month_a_repeat.

**How it shows.** February got `possible_repeat`. No release has this.

**Cause.** A run without a gateway marked its rows as due since the journal's last receipt.

**Fix.** It also stores its time. The next run excludes the receipts that are more than an hour older, a margin for a corrected clock. Within that hour the refusal
remains, so the tester's script still shows it.

**Cost.** One table.

**Test.** `outage_does_not_make_last_month_a_repetition`.
