# Literal zeros of a number format are ignored (open)

- **Found by:** a model tester of the fixed clients.
- **Symptom:** A workbook cell with the number 5 and the format `#,##0",000"` displays 5,000, and with `0\0\0` it displays 500.
  Both are paid as 5.
- **Cause:** `NumberFormat::from_code` replaces a literal zero or comma by `LITERAL_MARK`, which is no label. `is_scaled_section`
  trims it from the ends of the pattern.
- **Fix:** None yet. A literal digit in an amount's format should refuse the file.
- **Test:** `known_issue_literal_zeros_of_a_number_format_are_ignored`.
