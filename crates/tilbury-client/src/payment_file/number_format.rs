//! What a spreadsheet's number format (ECMA-376, part 1, section 18.8.31) displays besides the number.

/// The parts of a number format that change the meaning of a number.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct NumberFormat {
    /// The words and symbols that it displays, such as a currency.
    pub(super) labels: Vec<String>,
    /// The number of digits to which it pads the integer part with zeros.
    pub(super) padded_digit_count: usize,
}

impl NumberFormat {
    /// Parses the sections of `format_code` that can apply to a positive number.
    pub(super) fn from_code(format_code: &str) -> Self {
        let (mut characters, mut text) = (format_code.chars(), String::new());
        let (mut padded_digit_count, mut is_integer_part, mut has_condition) = (0, true, false);
        while let Some(character) = characters.next() {
            match character {
                ';' if !has_condition => break,
                '"' => text.extend(characters.by_ref().take_while(|character| *character != '"')),
                '\\' => text.extend(characters.next()),
                // These display the width of the next character, or fill the cell with it.
                '_' | '*' => _ = characters.next(),
                '[' => {
                    let content: String = characters.by_ref().take_while(|character| *character != ']').collect();
                    has_condition |= content.starts_with(['<', '>', '=']);
                    // A currency is written as `[$SYMBOL-LOCALE]`.
                    text.extend(content.strip_prefix('$').and_then(|currency| currency.split('-').next()));
                }
                'E' | 'e' if characters.as_str().starts_with(['+', '-']) => is_integer_part = false,
                'G' | 'g' if characters.as_str().get(..6).is_some_and(|rest| rest.eq_ignore_ascii_case("eneral")) => {
                    characters.nth(5);
                }
                '0' | '#' | '?' | '.' | ';' => {
                    is_integer_part &= !matches!(character, '.' | ';');
                    padded_digit_count += usize::from(character == '0' && is_integer_part);
                    text.push(' ');
                }
                _ => text.push(character),
            }
        }
        let is_visible = |it: char| it.is_alphanumeric() || it == '%' || super::currency::is_currency_sign(it);
        let labels = text.split(|character| !is_visible(character)).filter(|label| !label.is_empty());
        Self { labels: labels.map(String::from).collect(), padded_digit_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_only_the_displayed_labels() {
        for (format_code, expected_labels, expected_count) in [
            ("General", "", 0),
            ("@", "", 0),
            ("0.00E+00", "", 1),
            (r"#,##0.00\ [$€-407];[Red]\-#,##0.00\ [$€-407]", "€", 1),
            (r#"_-* #,##0.00\ _€_-;\-* #,##0.00\ _€_-;_-* "-"??\ _€_-;_-@_-"#, "", 1),
            (r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\)"#, "$", 1),
            (r#"[$-409]0.00;0.00" CR""#, "", 1),
            (r#"[>=100]0.00;0.00" CHF""#, "CHF", 1),
            (r#""INV-"00000"#, "INV", 5),
            ("0%", "%", 1),
        ] {
            let NumberFormat { labels, padded_digit_count } = NumberFormat::from_code(format_code);
            assert_eq!((&*labels.join(" "), padded_digit_count), (expected_labels, expected_count), "{format_code}");
        }
    }
}
