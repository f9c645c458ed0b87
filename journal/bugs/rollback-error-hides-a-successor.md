# The error of a rollback hides a successor (open)

- **Found by:** a model tester of the consumers (`rollback_past_a_new_database_pays_again`, with `MODE=restricted`).
- **Symptom:** A bridge paid after a snapshot, a new database replaced it and paid twice, and the disk was rolled back. The error named the first
  database's own next payment. With that number, the bridge repeated the successor's two payouts.
- **Cause:** The check of the position fails before that of the claim ends. Its refusal is stored, so later starts repeat it without asking a gateway.
- **Why it is open:** It was found too late to test a fix. One would wait for the claim after such a refusal, and store a replacement with it.
- **Elsewhere:** npm and C read no claims.
- **Test:** `known_issue_rollback_hides_a_successor`.
