//! The meaning of a header's cells.
//!
//! A column is used, is known to be descriptive, or needs a confirmed total. No list of names can hold every spelling of a
//! currency, a deduction or a hold, so the list that decides is the one of harmless names.

use tilbury_types::AssetRecord;

use crate::Layout;
use crate::currency::{is_currency_sign, iterate_markers};

/// Words of the names of columns that describe a row and cannot change a payment.
const DESCRIPTIVE_WORDS: &str = "beneficiary business center centre city comment comments company contractor cost \
    country customer date department dept description division e email employee family first full given id index job \
    last line location mail merchant middle mobile month name no note notes nr number office payee period phone position \
    project recipient region remark remarks role row staff supplier surname team title unnamed vendor worker year";

/// A column that defines part of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// The recipient's address.
    Recipient,
    /// The amount.
    Amount,
    /// The asset's code.
    Asset,
    /// The recipient's lane.
    Lane,
    /// The recipient's invoice identifier.
    Invoice,
    /// The account on the partner ledger that the bridge pays.
    PartnerAddress,
    /// The ID of the refunded payment.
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
    pub fn from_name(name: &str) -> Option<Self> {
        Some(match normalize_name(name).as_str() {
            "recipient" | "recipientaddress" | "to" | "address" | "wallet" | "walletaddress" => Self::Recipient,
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

/// Returns the column that the header cell `name` means. That of the amounts can name a currency, as "Amount (USD)" does.
fn match_column(name: &str, assets: &[AssetRecord]) -> Option<Column> {
    Column::from_name(name).or_else(|| {
        let bare_name = normalize_name(&name.replacen(iterate_markers(name, assets).next()?, "", 1));
        Column::from_name(bare_name.strip_suffix("in").unwrap_or(&bare_name)).filter(|column| *column == Column::Amount)
    })
}

/// Returns the meaning of each of `names`, if they are a header: they include a recipient, an amount, and every name that
/// `layout` maps. A mapping replaces the default names of its column.
pub(super) fn match_header(names: &[&str], assets: &[AssetRecord], layout: &Layout) -> Option<Vec<Option<Column>>> {
    let is_mapped = |column: &Column| layout.column_names.iter().any(|(mapped, _)| mapped == column);
    let match_default = |name: &&str| {
        match_column(name, assets).filter(|column| !is_mapped(column) && !is_ignored_name(name, &layout.ignored_names))
    };
    let mut columns = Vec::from_iter(names.iter().map(match_default));
    for (column, mapped_name) in &layout.column_names {
        let (has_exact_match, letters) = (names.contains(&mapped_name.as_str()), normalize_name(mapped_name));
        let is_match = |name: &str| {
            name == mapped_name || (!has_exact_match && !letters.is_empty() && normalize_name(name) == letters)
        };
        columns.iter_mut().zip(names).filter(|(_, name)| is_match(name)).for_each(|(entry, _)| *entry = Some(*column));
    }
    let mapped_columns = layout.column_names.iter().map(|(column, _)| *column);
    let mut required_columns = mapped_columns.chain([Column::Recipient, Column::Amount]);
    required_columns.all(|column| columns.contains(&Some(column))).then_some(columns)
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
    (is_boundary[letters.len()] && !name.contains(is_currency_sign)) || name == "#"
}

/// Returns whether the descriptive column `name` holds free text.
pub(super) fn is_note_name(name: &str) -> bool {
    ["comment", "description", "note", "remark"].iter().any(|word| normalize_name(name).contains(word))
}

/// Returns whether `cell`, in the unnamed column at `index`, is the row index that data-frame libraries write.
pub(super) fn is_row_index(index: usize, cell: &str) -> bool {
    index == 0 && cell.parse::<u64>().is_ok()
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
