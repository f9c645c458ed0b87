//! What a spreadsheet's number format (ECMA-376, part 1, section 18.8.31) displays besides the number.

/// The parts of a number format that change the meaning of a number.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct NumberFormat {
    /// The words and symbols that it displays, such as a currency.
    pub(super) labels: Vec<String>,
    /// Whether it divides the number by 1,000, or puts text among its digits that is no thousands separator.
    pub(super) is_scaled: bool,
    /// Whether it displays a label beside a text cell.
    pub(super) extends_text: bool,
    /// Its digit placeholders, separators and literal text, in order.
    pattern: String,
}

/// Stands for a literal character that would have a meaning in a pattern.
const LITERAL_MARK: char = '·';
/// Stands for a literal zero, which is a label like any other literal digit.
const LITERAL_ZERO: char = '０';

fn is_placeholder(character: char) -> bool {
    matches!(character, '0' | '#' | '?')
}

/// The Windows IDs and the tags of the locales whose `$` is one of the currencies that an amount can have it for.
const DOLLAR_LOCALES: [(&str, &str); 5] = [
    ("USD", "409 300A 440A 500A 540A en-US es-EC es-SV es-PR es-US"),
    ("AUD", "C09 en-AU"),
    ("CAD", "1009 C0C en-CA fr-CA"),
    ("COP", "240A es-CO"),
    ("MXN", "80A es-MX"),
];

/// Returns the label for `currency`, which is `SYMBOL` or `SYMBOL-LOCALE`. The locale says which dollar the author chose.
fn resolve_symbol(currency: &str) -> &str {
    let Some(locale) = currency.strip_prefix("$-") else { return currency.split('-').next().unwrap_or_default() };
    let has_locale =
        |locales: &str| locales.split(' ').any(|it| it.eq_ignore_ascii_case(locale.trim_start_matches('0')));
    DOLLAR_LOCALES.iter().find(|(_, locales)| has_locale(locales)).map_or("foreign$", |(code, _)| code)
}

/// Implements [`NumberFormat::is_scaled`] for one `section` of a pattern.
fn is_scaled_section(section: &str) -> bool {
    let is_divided =
        section.rsplit_once(is_placeholder).is_some_and(|(_, rest)| rest.starts_with(',')) || section.contains(",.");
    let integer = section.split(['.', '^']).next().unwrap_or_default().trim_matches(|it| !is_placeholder(it));
    let last_group = integer.rsplit_once(|character| !is_placeholder(character) && character != ',');
    is_divided || last_group.is_some_and(|(rest, group)| group.len() != 3 || rest.ends_with('0'))
}

impl NumberFormat {
    /// Returns whether the format displays `number`, which is a cell's text, as exactly that text.
    pub(super) fn displays_exactly(&self, number: &str) -> bool {
        let [(integer, fraction), (integer_pattern, fraction_pattern)] =
            [number, self.pattern.trim()].map(|text| text.split_once('.').unwrap_or((text, "")));
        let count_zeros = |pattern: &str| pattern.matches('0').count();
        self.pattern.trim().is_empty()
            || (integer_pattern
                .chars()
                .all(|it| is_placeholder(it) || (it == ',' && integer.len() <= 3 && !self.is_scaled))
                && fraction_pattern.chars().all(is_placeholder)
                && count_zeros(integer_pattern) <= integer.len()
                && (count_zeros(fraction_pattern)..=fraction_pattern.len()).contains(&fraction.len()))
    }

    /// Returns whether the format of a date displays its year and day, and no time. An unknown format does.
    pub(super) fn displays_date(&self) -> bool {
        let pattern = self.pattern.to_ascii_lowercase();
        pattern.is_empty() || (pattern.contains('y') && pattern.contains('d') && !pattern.contains(':'))
    }

    pub(super) fn from_code(format_code: &str) -> Self {
        let text_section = format_code.rsplit(';').next().filter(|section| section.contains('@'));
        let extends_text = text_section.is_some_and(|section| !Self::parse_sections(section).pattern.trim().is_empty());
        Self { extends_text, ..Self::parse_sections(format_code) }
    }

    /// Parses the sections of `format_code` that can apply to a positive number.
    fn parse_sections(format_code: &str) -> Self {
        let (mut characters, mut text, mut has_condition) = (format_code.chars(), String::new(), false);
        let to_literal = |it| match it {
            '0' => LITERAL_ZERO,
            '#' | '?' | '.' | ',' | ';' | '^' => LITERAL_MARK,
            _ => it,
        };
        while let Some(character) = characters.next() {
            match character {
                ';' if !has_condition => break,
                '"' => text.extend(characters.by_ref().take_while(|character| *character != '"').map(to_literal)),
                '\\' => text.extend(characters.next().map(to_literal)),
                // These display the width of the next character, or fill the cell with it.
                '_' | '*' => _ = characters.next(),
                '[' => {
                    let content: String = characters.by_ref().take_while(|character| *character != ']').collect();
                    has_condition |= content.starts_with(['<', '>', '=']);
                    // A currency is written as `[$SYMBOL-LOCALE]`.
                    text.extend(content.strip_prefix('$').map(resolve_symbol));
                }
                'E' | 'e' if characters.as_str().starts_with(['+', '-']) => text.push('^'),
                '@' => {}
                'G' | 'g' if characters.as_str().get(..6).is_some_and(|rest| rest.eq_ignore_ascii_case("eneral")) => {
                    characters.nth(5);
                }
                _ => text.push(character),
            }
        }
        let is_visible =
            |it: char| (it.is_alphanumeric() && it != '0') || it == '%' || super::currency::is_currency_sign(it);
        let labels = text.split(|character| !is_visible(character)).filter(|label| !label.is_empty());
        Self {
            labels: labels.map(String::from).collect(),
            is_scaled: text.split(';').any(is_scaled_section),
            extends_text: false,
            pattern: text,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_only_the_displayed_labels() {
        for (format_code, expected_labels) in [
            ("General", ""),
            ("@", ""),
            ("0.00E+00", ""),
            (r"#,##0.00\ [$€-407];[Red]\-#,##0.00\ [$€-407]", "€"),
            (r#"_-* #,##0.00\ _€_-;\-* #,##0.00\ _€_-;_-* "-"??\ _€_-;_-@_-"#, ""),
            (r#"_("$"* #,##0.00_);_("$"* \(#,##0.00\)"#, "$"),
            (r#"[$-409]0.00;0.00" CR""#, ""),
            (r#"[>=100]0.00;0.00" CHF""#, "CHF"),
            (r#""INV-"00000"#, "INV"),
            (r"[>=100000]##\,##\,##0.00;##,##0.00", ""),
            (r"#\ ##0.00", ""),
            ("0%", "%"),
        ] {
            let NumberFormat { labels, is_scaled, .. } = NumberFormat::from_code(format_code);
            assert_eq!((&*labels.join(" "), is_scaled), (expected_labels, false), "{format_code}");
        }
    }
}
