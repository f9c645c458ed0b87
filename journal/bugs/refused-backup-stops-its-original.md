# A refused trial start of a backup stopped its original

- **Found by:** the author, rereading the first version of [published positions](../published-positions.md). It was in no release.
- **Symptom:** By reading: a backup published a waiting payment, and was then refused. The original would have had to skip that payment.
- **Cause:** The publication preceded the checks of the commit.
- **Fix:** Those checks also run before the publication.
- **Cost:** None.
- **Tests:** `refused_start_of_a_backup_does_not_stop_the_original`.
