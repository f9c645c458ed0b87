# A sync kept searching for blocks that its peers had pruned

**Found by.** The simulator, in 4 of 15,000 fresh seeds: 301844, 304729, 310308 and 311409.

**How it showed.** A gateway that was 10 to 15 blocks behind had not caught up after 6 s.

**Cause.** A gateway prefers blocks, so it plans with the last peer that has them, which prunes them next. It then asked the peers
whose inventories had already said no, and repeated that search for each remaining plan of the same survey.

**Fix.** The first refusal starts the survey. Only the peers that it shows as holders are asked, and their failure starts one more
survey instead of the outdated plans. A survey is repeated for its age only if it has waited.

**Cost.** None measured. A first peer that falsely refuses now costs a survey, of one round trip or 500 ms.

**Test.** `blocks_that_their_last_holder_prunes_after_the_survey_are_requested_from_no_other_peer`, and the four seeds.

**Wrong guesses.** Seed 303259 showed the same violation, but had [another cause](false-claims-doubled-the-wait-at-start.md).
