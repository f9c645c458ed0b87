# A row that rich text or a conditional format struck out was paid

- **Found by:** a model tester who wrote none of the product; repro/open/environment, `rich_text_strikethrough_is_ignored`.
- **Symptom:** `transfer` paid the row, and `issuer admit` admitted its holder.
- **Cause:** Only the font of the cell's style was read.
- **Fix:** The reader finds strikethrough in shared and inline strings, and in conditional formats. It evaluates no condition, so it refuses
  every payment under such a rule.
- **Cost:** One more pass over the sheet and its strings. A workbook with such a rule needs an edit.
- **Test:** `strikethrough_in_rich_text_or_in_a_conditional_format_is_refused`.
