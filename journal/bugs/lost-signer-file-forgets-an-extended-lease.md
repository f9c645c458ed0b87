# A seat without its signer file forgets an extended lease (open)

- **Found by:** the project's known issues.
- **Cause:** Only the signer file records the extension.
- **Failed attempt:** A signer without its file assumed the longest extension, and granted no lease for 12 s. Seed 80 of the simulator then exceeded P4's stall limit of
  3,000 ms, so the change was withdrawn. Presumably another seat needed the fenced seat's lease.
- **Next:** Let the holders report the extensions that they hold from a seat that reconnects.
- **Test:** `known_issue_lost_signer_file_forgets_an_extended_lease`.
- **Elsewhere:** npm, C and the relayer have no such code.
