# Literal zeros of a number format were ignored

- **Found by:** a model tester of the latest fixes.
- **Symptom:** A workbook cell with the number 5 and the format `#,##0",000"` displays 5,000, and with `0\0\0` it displays 500.
  Both are paid as 5, as in 0.2.0.
- **Cause:** `NumberFormat::from_code` replaces a literal zero or comma by `LITERAL_MARK`, which is no label, and
  `is_scaled_section` trims it from the ends of the pattern. The first check of formats refused these files; [its
  extension](formatted-cells-were-misread.md) let them pass again.
- **Fix:** A literal zero is a label, as every other literal digit is, so the file is refused. It costs nothing.
- **Test:** `literal_zeros_of_a_number_format_are_not_ignored`.
