//! The meaning of a header's cells.
//!
//! A column is used, is known to be descriptive, or is refused. No list of names can hold every spelling of a currency,
//! a deduction or a hold, so the list that decides is the one of harmless names.

/// Words of the names of columns that describe a row and cannot change a payment.
const DESCRIPTIVE_WORDS: &str = "beneficiary business center centre city comment comments company contractor cost \
    country customer date department dept description division e email employee family first full given id index job \
    last line location mail merchant middle mobile month name no note notes nr number office payee period phone position \
    project recipient region remark remarks role row staff supplier surname team title unnamed vendor worker year";
/// Words of the names of other columns that hold no money.
const NONMONETARY_WORDS: &str = "approved area category checked class distance gender grade height hours language \
    length level mileage sex shift size status time type volume weight";
/// Abbreviations that describe a column's values, and name no currency.
const DESCRIPTIVE_ABBREVIATIONS: &str = "bic dob fte hrs lbs mmm pcs pin qty ssn tin yes";

/// A column that defines part of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Recipient,
    Amount,
    Asset,
    Lane,
    Invoice,
    PartnerAddress,
    Refund,
}

/// Returns the letters and digits of `name` in lower case.
fn normalize_name(name: &str) -> String {
    name.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// Returns whether the header cell `name` is one of the user's `ignored_names`.
pub(super) fn is_ignored_name(name: &str, ignored_names: &[String]) -> bool {
    ignored_names.iter().any(|ignored| normalize_name(ignored) == normalize_name(name))
}

/// Returns the symbol in `word` of the amounts' header, as in `Amount€`.
pub(super) fn strip_column_name(word: &str) -> &str {
    word.to_ascii_lowercase()
        .rfind("amount")
        .filter(|index| index + 6 < word.len())
        .map_or(word, |index| &word[index + 6..])
}

impl Column {
    /// Matches the header cell `name`, ignoring case, spaces and punctuation.
    pub(super) fn from_name(name: &str) -> Option<Self> {
        Some(match normalize_name(name).as_str() {
            "recipient" | "recipientaddress" | "to" | "address" => Self::Recipient,
            "amount" | "paymentamount" => Self::Amount,
            "asset" | "assetcode" | "currency" | "currencycode" | "ccy" => Self::Asset,
            "lane" => Self::Lane,
            "reference" | "paymentreference" | "ref" | "invoice" | "invoicenumber" | "memo" => Self::Invoice,
            "partneraddress" | "partneraccount" => Self::PartnerAddress,
            "refund" => Self::Refund,
            _ => return None,
        })
    }
}

/// Returns whether the header cell `name` consists of descriptive words, with or without separators between them.
pub(super) fn is_descriptive_name(name: &str) -> bool {
    let letters = normalize_name(name).replace(char::is_numeric, "");
    // `is_boundary[offset]` is whether the first `offset` bytes are a sequence of words.
    let mut is_boundary = vec![false; letters.len() + 1];
    is_boundary[0] = !letters.is_empty();
    for offset in 0..letters.len() {
        if is_boundary[offset] {
            for word in DESCRIPTIVE_WORDS.split(' ').filter(|word| letters[offset..].starts_with(word)) {
                is_boundary[offset + word.len()] = true;
            }
        }
    }
    is_boundary[letters.len()] || name == "#"
}

/// Returns whether the column `name` is known to hold no money, so that "km" or "ft" after it is no currency.
pub(super) fn is_nonmonetary_name(name: &str) -> bool {
    let letters = normalize_name(name);
    (is_descriptive_name(name) && !is_note_name(name)) || NONMONETARY_WORDS.split(' ').any(|word| letters == word)
}

/// Returns whether the lower-case `word` is one of [`DESCRIPTIVE_ABBREVIATIONS`].
pub(super) fn is_descriptive_abbreviation(word: &str) -> bool {
    DESCRIPTIVE_ABBREVIATIONS.split(' ').any(|abbreviation| abbreviation == word)
}

/// Returns whether the descriptive column `name` holds free text.
pub(super) fn is_note_name(name: &str) -> bool {
    ["comment", "description", "note", "remark"].iter().any(|word| normalize_name(name).contains(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_listed_words_are_descriptive() {
        for name in ["Name", "FirstName", "Employee ID", "E-mail", "cost_centre", "Note 2", "#", "Unnamed: 0"] {
            assert!(is_descriptive_name(name), "{name}");
        }
        for name in ["", "2", "Währung", "Currency Name", "Status", "Deduction", "Net", "Account No", "Invoice ID"] {
            assert!(!is_descriptive_name(name), "{name}");
        }
    }
}
