# Gaps stopped the C example

- **Found by:** The project's own records.
- **Symptom:** It printed nothing after a 65th gap. A hung gateway delayed new payments by 10 s per gap in each search. Behind an edge with one gateway down, it
  passed no gap, and neither did npm.
- **Cause:** The state file had one array of 64 gaps, and the search ran in the loop of new payments.
- **Fix:** The file has as many such arrays as it needs, up to 65,536 gaps. The existing checksum shows their number, so earlier files open unchanged. The search
  is a background request of libcurl's multi interface, verified with a copy of the client, because new payments move the anchor. Both send `Prefer: reachable`.
- **Cost:** 1 MiB of address space, and a second source file, `request.h`.
- **Not fixed:** A library that is built with `--release` still aborts at a panic. Cargo sets `panic` for a whole profile, nodes need `abort`, and refusing that
  profile would fail `cargo build --release`. The documented command uses `firmware`, and no input is known to cause a panic.
- **Tests:** `scripts/check-c-library`: "passes 66 gaps", "prints a new payment while its search for a gap hangs". `verifier.test.js`: "passes a gap behind an edge".
