//! The codes and symbols by which a sheet shows a currency.

use std::collections::HashSet;
use std::sync::LazyLock;

use tilbury_types::{AssetId, AssetRecord};

use super::error::{RowProblem, quote_cell};

/// Each ISO 4217 code with a symbol that spreadsheets display for it. Of two symbols, the longer comes first.
const CURRENCY_SYMBOLS: &str = "AUD A$ AUD $ BDT ৳ BRL R$ CAD CA$ CAD $ CNY CN¥ CNY ¥ COP $ EGP E£ EUR € GBP £ GHS GH₵ \
    GHS ₵ IDR Rp ILS ₪ INR ₹ JPY ¥ JPY ￥ KES KSh KES Ksh KRW ₩ MXN MX$ MXN $ NGN ₦ PHP ₱ PKR Rs PLN zł THB ฿ TRY ₺ \
    TZS TSh UAH ₴ UGX USh USD US$ USD $ VND ₫ XAF FCFA XOF CFA ZAR R";

/// Other ISO 4217 codes, without those that are also words or names, such as ALL and BOB.
const OTHER_CODES: &str = "AED AFN AOA ARS AZN BGN BHD BIF BWP BYN CDF CHF CLP CRC CZK DKK DOP DZD ETB GMD GNF GTQ HKD \
    HNL HTG HUF IQD IRR ISK JMD JOD KGS KHR KWD KZT LBP LKR LYD MDL MGA MMK MUR MWK MYR MZN NOK NPR NZD OMR PYG QAR RSD \
    RUB RWF SAR SDG SEK SGD TND TWD UYU UZS VES ZMW";
/// The codes above, and the symbols that are longer than one letter.
static KNOWN_MARKERS: LazyLock<HashSet<&str>> =
    LazyLock::new(|| CURRENCY_SYMBOLS.split(' ').chain(OTHER_CODES.split(' ')).filter(|it| it.len() > 1).collect());

/// The pairs of [`CURRENCY_SYMBOLS`].
static CURRENCIES: LazyLock<Vec<(&str, &str)>> =
    LazyLock::new(|| CURRENCY_SYMBOLS.split(' ').zip(CURRENCY_SYMBOLS.split(' ').skip(1)).step_by(2).collect());

fn iterate_symbols(asset: &AssetRecord) -> impl Iterator<Item = &str> {
    CURRENCIES.iter().copied().filter(|(code, _)| *code == asset.code).map(|(_, symbol)| symbol)
}

/// Returns whether `character` is in Unicode's category of currency symbols, below U+10000.
pub(super) fn is_currency_sign(character: char) -> bool {
    matches!(character, '\u{20a0}'..='\u{20cf}')
        || (!character.is_ascii_alphanumeric() && "$¢£¤¥֏؋߾߿৲৳৻૱௹฿៛꠸﷼﹩＄￠￡￥￦".contains(character))
}

/// Returns whether `marker` is the code or a symbol of `asset`.
pub(super) fn is_marker_of(asset: &AssetRecord, marker: &str) -> bool {
    marker.eq_ignore_ascii_case(&asset.code) || iterate_symbols(asset).any(|symbol| symbol == marker)
}

/// Refuses `labels`, which `origin` shows beside an amount in `asset`, unless each is a marker of that asset.
pub(super) fn check_markers(origin: &'static str, labels: &[String], asset: &AssetRecord) -> Result<(), RowProblem> {
    let Some(label) = labels.iter().find(|label| !is_marker_of(asset, label)) else { return Ok(()) };
    Err(RowProblem::ForeignLabel { origin, label: quote_cell(label), asset_code: asset.code.clone() })
}

/// Removes the code or symbol of `asset` from either end of `text`.
pub(super) fn strip_currency<'a>(text: &'a str, asset: &AssetRecord) -> &'a str {
    // A code that starts or ends with a digit cannot be told apart from the amount.
    let is_letter = |character: char| character.is_ascii_alphabetic();
    let code = Some(asset.code.as_str()).filter(|code| code.starts_with(is_letter) && code.ends_with(is_letter));
    let mut markers = code.into_iter().chain(iterate_symbols(asset));
    markers.find_map(|marker| text.strip_prefix(marker).or(text.strip_suffix(marker))).unwrap_or(text).trim()
}

/// Iterates over the words of `text` that name a currency: the code of one of `assets` in upper or lower case, a known
/// code or symbol, or a word with a currency sign.
pub(super) fn iterate_markers<'a>(text: &'a str, assets: &'a [AssetRecord]) -> impl Iterator<Item = &'a str> {
    let words = text.split(|character: char| !character.is_alphanumeric() && !is_currency_sign(character));
    words.filter_map(move |word| {
        let has_one_case = || !(word.contains(char::is_uppercase) && word.contains(char::is_lowercase));
        let is_code = KNOWN_MARKERS.contains(word)
            || assets.iter().any(|asset| asset.code.eq_ignore_ascii_case(word) && has_one_case());
        if is_code { Some(word) } else { word.contains(is_currency_sign).then(|| word.trim_matches(char::is_numeric)) }
    })
}

/// Returns the assets whose code, in any letter case, or whose symbol is a word of `text`.
pub(super) fn list_named_assets(text: &str, assets: &[AssetRecord]) -> Vec<AssetId> {
    let upper_case_text = text.to_uppercase();
    let markers = Vec::from_iter(iterate_markers(text, assets).chain(iterate_markers(&upper_case_text, assets)));
    let is_named = |asset| markers.iter().any(|marker| is_marker_of(asset, marker));
    (0..).zip(assets).filter(|(_, asset)| is_named(asset)).map(|(index, _)| AssetId(index)).collect()
}

/// Returns the markers in the column name `name`, and the codes that it has in any letter case, as in `netPayEur`.
pub(super) fn list_name_markers(name: &str, assets: &[AssetRecord]) -> Vec<String> {
    let mut upper_case_words = String::new();
    for (previous, character) in std::iter::once(' ').chain(name.chars()).zip(name.chars()) {
        upper_case_words.extend((previous.is_lowercase() && character.is_uppercase()).then_some(' '));
        upper_case_words.push(if character.is_alphabetic() { character.to_ascii_uppercase() } else { ' ' });
    }
    iterate_markers(name, assets).chain(iterate_markers(&upper_case_words, &[])).map(String::from).collect()
}
