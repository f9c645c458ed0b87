# A restored receipt file hid a gap

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An operator restored a lost `receipts/N.log` from a backup in which it had been the newest file. The gateway called
  189 of 981 final payments `unknown`, listed nothing as missing, and so imported nothing.
- **Cause:** The fix for a [lost file](lost-receipt-segment-was-not-reported.md) looked only for absent file numbers. An older
  copy is a valid file that ends early.
- **Fix:** A start checks that each file ends at the height before the next one's first. Finding that end reads the file, which for
  all would be a terabyte, so the store records the length at which it seals each, and reads only files of another length.
  A reader skips index entries beyond a file's end, which had failed look-ups if the operator kept the index.
- **Cost:** One small synced file per segment, and one header read per segment at each start. In a store of an earlier release, a
  file of at least `segment_bytes` counts as complete.
- **Test:** `older_copy_of_a_segment_leaves_a_gap`.
