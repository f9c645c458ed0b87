# A copy of a 0.1.0 database can pass as the original (open)

- **Found by:** the project's own records (the slow clock), and a model tester of the fixed clients (the overwritten backup).
- **Symptom:** A bridge of 0.1.0 is backed up twice with `cp partner.db* backup/`, with a payment in between. The original then
  pays another transfer. Started on `backup/partner.db`, this version pays that transfer again. A new file has the same effect if
  it is made within seconds of the last stored header, on a clock that is behind.
- **Cause:** Format 1 stores no file identity, so `is_copy` in `consumer/identity.rs` takes a file for the original if it was
  created before its stored header. `cp` over an existing file keeps that file's creation time, and a slow clock backdates a new
  one.
- **Fix:** None. Treating every format 1 file as a copy would close it, but each upgrade during which a payment arrived would then
  need `--first-sequence`.
- **Test:** `known_issue_format_1_copy_with_an_early_creation_time_passes_as_the_original`. It overwrites a file, and changes no
  clock.
