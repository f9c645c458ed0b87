//! Finds the unit that free text, such as a title, gives to the amounts.
//!
//! No dictionary has every spelling of a currency, so two rules cover each other. A code, symbol or name of ISO 4217
//! counts anywhere, in any letter case. At the positions of a unit, any word counts that is not known to be harmless.

mod scale;

use std::collections::HashMap;
use std::sync::LazyLock;

use iso_currency::Currency;
pub(super) use scale::find_scale;
use tilbury_types::AssetRecord;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::column::is_descriptive_name;
use super::currency::{is_currency_sign, iterate_currencies};

/// Each unit as ISO 4217 names it, followed by its other spellings.
const UNIT_SPELLINGS: &str = "dinar دينار, dirham dhs درهم, dollar dolar dolares dollari доллар долларах доллары دولار, \
    euro avro eiro euras evro yuro евро євро ευρώ אירו يورو یورو यूरो ইউরো ዩሮ ยูโร ユーロ 유로, \
    franc franken francos franchi sfr faranga франк فرنك, krone kroner kronen couronnes coronas, lira lire, \
    pound sterling pfund funt pund pauni livres libras sterlin sterline esterlina stg фунт جنيه पाउंड ปอนด์ ポンド 파운드 英镑 英鎊, \
    real reais, riyal ريال, ruble rouble rubel руб рубли рублях, rupee roupie rupia rupien rs рупия रुपया रुपये, \
    shilling shilingi schilling shs, sol soles, yen iene иена, yuan renminbi rmb, złoty zlotych";
/// The codes and units that are also words or names. They count only in upper case, or at the position of a unit.
const HOMOGRAPHS: &str = "afghani balboa bam bob bolivar colon cop cordoba cup dobra dong dram esc florin gel guarani \
    kgs kina kip kuna lari lek leone lev libras lira lire livres mad mark mop pen php real ron rub schilling sol som \
    sos sre svc tala won";
/// Words that say nothing about a unit, besides those of descriptive columns.
const HARMLESS_WORDS: &str = "account advance all amount and ap approved apr april are arrears at aug august batch \
    bonus bonuses bst by cash cet code commission copy cst csv dec december draft due eat edt est expense export feb \
    february fee final for fri from full fy gmt gross hq hr invoice is ist it jan january jul july jun june list mai \
    mar march may mon net new nov november oct october of old on one only ops order out paid part pay payment payout \
    payroll pdt per progress pst report rev run salaries salary sat sep september sun tax the thu to top total tue \
    two utc vat wage wat web wed week word ytd";
/// The starts of ordinary words that begin with the name of a currency.
const UNRELATED_STEMS: &str = "europ европ franca france franch franci franco francs frankf frankl manate manatt";
/// Legal forms, which end the name of a company.
const COMPANY_FORMS: &str = "ag bv co corp gmbh inc limited llc llp ltd plc pty pvt sa sarl";
/// Words that describe a file, and so are no part of a company's name.
const PURPOSE_WORDS: &str = "account amount batch bonus bonuses by expense for invoice list of pay payment payout \
    payroll run salaries salary to transfer wage";
const PREPOSITIONS: &str = "em en i in w в";
/// Words that a unit follows directly, and words that it follows after a preposition.
const UNIT_LABELS: &str = "ccy currency denomination devise divisa moeda moneda valuta wahrung";
const AMOUNT_LABELS: &str = "amount are betrage denominated figure importe montant paid payable price valores value";
const BRACKETS: [char; 3] = ['(', '[', '（'];

/// The codes of the currencies that each normalized code, symbol and unit can mean.
static DESIGNATIONS: LazyLock<HashMap<String, Vec<&str>>> = LazyLock::new(|| {
    let mut designations = HashMap::<_, Vec<_>>::new();
    let mut add_word = |word: &str, code| designations.entry(normalize_word(word)).or_default().push(code);
    iterate_currencies().for_each(|(code, symbol)| add_word(symbol, code));
    for currency in (0..1000).filter_map(Currency::from_numeric).filter(|it| !it.is_fund() && !it.is_special()) {
        let (code, symbol, name) = (currency.code(), currency.symbol().symbol, currency.name());
        [code, &symbol].into_iter().for_each(|word| add_word(word, code));
        for word in name.split([' ', '/']) {
            let is_entry = |entry: &&str| entry.split(' ').next().is_some_and(|unit| unit.eq_ignore_ascii_case(word));
            let is_unit =
                word == name || (word.starts_with(char::is_lowercase) && !is_listed("and convertible new", word));
            let spellings = UNIT_SPELLINGS.split(", ").find(is_entry).or(is_unit.then_some(word));
            spellings.into_iter().flat_map(|it| it.split(' ')).for_each(|word| add_word(word, code));
        }
    }
    designations
});

/// Returns `word` in lower case, without diacritics and points.
fn normalize_word(word: &str) -> String {
    let characters = word.nfkd().filter(|it| !is_combining_mark(*it) && *it != '.').flat_map(char::to_lowercase);
    characters.collect::<String>().replace('ł', "l").replace('đ', "d")
}

/// Returns whether `word` or its singular is in `list`.
fn is_listed(list: &str, word: &str) -> bool {
    list.split(' ').any(|entry| word.strip_prefix(entry).is_some_and(|suffix| matches!(suffix, "" | "s")))
}

struct Word<'a> {
    text: &'a str,
    /// The normalized text, without the digits at the ends of its letters.
    key: String,
    /// The punctuation before and after the word.
    prefix: &'a str,
    suffix: &'a str,
}

impl Word<'_> {
    fn list_codes(&self) -> &'static [&'static str] {
        let spanish_singular = self.key.strip_suffix("es").filter(|it| it.ends_with("al") || it.ends_with("ar"));
        let singular = spanish_singular.or(self.key.strip_suffix('s')).filter(|it| it.len() > 2);
        DESIGNATIONS.get(&self.key).or_else(|| DESIGNATIONS.get(singular?)).map_or(&[], |codes| codes)
    }

    /// Returns the codes of a currency whose name starts or ends the word, as in "Eurokonto" and "Hongkongdollar".
    /// The flag is set if it ends the word, whose start can then name a country.
    fn list_compound_codes(&self) -> Option<(&'static [&'static str], bool)> {
        let find_codes = |part: &str, min_length| {
            let is_name = (part.chars().count() >= min_length || (min_length == 5 && is_listed("euro евро", part)))
                && !is_listed(HOMOGRAPHS, part);
            DESIGNATIONS.get(part).filter(|_| is_name).map(Vec::as_slice)
        };
        if self.is_harmless() || UNRELATED_STEMS.split(' ').any(|stem| self.key.starts_with(stem)) {
            return None;
        }
        self.key.char_indices().skip(1).find_map(|(offset, _)| {
            let (start, end) = self.key.split_at(offset);
            find_codes(start, 5).map(|codes| (codes, false)).or(find_codes(end, 6).map(|codes| (codes, true)))
        })
    }

    fn is_designation_of(&self, asset: &AssetRecord) -> bool {
        [self.text, &self.key].iter().any(|it| it.eq_ignore_ascii_case(&asset.code))
            || self.list_codes().contains(&asset.code.as_str())
    }

    /// Returns whether the word names the country of the currency `code`.
    fn is_qualifier_of(&self, code: &str) -> bool {
        let has_same_stem = |word: &str| normalize_word(word).chars().take(5).eq(self.key.chars().take(5));
        let is_in_name =
            |it: Currency| it.name().split(' ').filter(|it| it.starts_with(char::is_uppercase)).any(has_same_stem);
        [Some(code), code.get(..2)].into_iter().flatten().any(|it| it.eq_ignore_ascii_case(&self.key))
            || matches!((code, self.key.as_str()), ("USD", "american" | "usa") | ("GBP", "british" | "uk"))
            || Currency::from_code(code).is_some_and(is_in_name)
    }

    fn is_harmless(&self) -> bool {
        let lists = [HARMLESS_WORDS, COMPANY_FORMS, PREPOSITIONS, UNIT_LABELS];
        self.text.contains(char::is_numeric)
            // "sats" is a unit of Bitcoin, not the plural of a weekday.
            || (self.key != "sats" && lists.iter().any(|list| is_listed(list, &self.key)))
            || [&self.key, self.key.trim_end_matches('s')].into_iter().any(is_descriptive_name)
    }
}

fn split_words(text: &str) -> Vec<Word<'_>> {
    let is_letter = |it: char| it.is_alphanumeric() || is_currency_sign(it) || is_combining_mark(it);
    let (mut words, mut rest) = (Vec::<Word>::new(), text);
    while let Some(start) = rest.find(is_letter) {
        let (prefix, tail) = rest.split_at(start);
        // An abbreviation such as "U.S." is one word.
        let dotted_word = tail.split(|it| !is_letter(it) && it != '.').next().unwrap_or(tail);
        let is_abbreviation = dotted_word.split('.').all(|part| part.chars().count() <= 2);
        let text = if is_abbreviation { dotted_word } else { dotted_word.split('.').next().unwrap_or(tail) };
        rest = &tail[text.len()..];
        let letters =
            Some(text.trim_matches(|it: char| it.is_numeric() || it == '.')).filter(|it| !matches!(*it, "" | "s"));
        let suffix = rest.split(is_letter).next().unwrap_or(rest).trim_start_matches('.').trim();
        words.push(Word { text, key: normalize_word(letters.unwrap_or(text)), prefix: prefix.trim(), suffix });
    }
    words
}

/// The words of a title or a note.
pub(super) struct Title<'a>(Vec<Word<'a>>);

impl<'a> Title<'a> {
    /// Maximum size of a title row.
    pub(super) const MAX_SIZE: usize = 4096;

    /// Maximum size of a note for which [`Self::is_currency_name`] can hold.
    pub(super) const MAX_NAME_SIZE: usize = 64;

    pub(super) fn from_text(text: &'a str) -> Self {
        Self(split_words(text))
    }

    /// Returns a word that can name another currency than `asset`, which is one of `assets`.
    pub(super) fn find_other_currency(&self, assets: &[AssetRecord], asset: &AssetRecord) -> Option<&'a str> {
        let is_other_currency = |index: &usize| match &self.0[*index] {
            word if word.is_designation_of(asset) => false,
            word if word.text.strip_suffix(&asset.code).is_some_and(|rest| rest.len() > 1)
                && !self.is_unknown_unit(*index) =>
            {
                false
            }
            word if word.is_qualifier_of(&asset.code) => false,
            _ => {
                self.is_known_unit(*index, assets)
                    || self.is_compound_unit(*index, assets, asset)
                    || self.is_unknown_unit(*index)
                    || self.is_other_country(*index, asset)
                    || (self.is_currency_owner(*index) && !self.0.iter().any(|word| word.is_designation_of(asset)))
            }
        };
        (0..self.0.len()).find(is_other_currency).map(|index| self.0[index].text)
    }

    /// Returns whether the text is only the name of a currency, such as "Kes" or "in Canadian dollars".
    pub(super) fn is_currency_name(&self) -> bool {
        let Some((last, words)) = self.0.split_last() else { return false };
        let is_part_of_name = |word: &Word| {
            [PREPOSITIONS, UNIT_LABELS, AMOUNT_LABELS, "pay"].iter().any(|list| is_listed(list, &word.key))
                || last.list_codes().iter().any(|code| word.is_qualifier_of(code))
        };
        !last.list_codes().is_empty() && !last.text.contains(char::is_numeric) && words.iter().all(is_part_of_name)
    }

    /// Returns whether the first word is a preposition, or can designate a currency.
    pub(super) fn starts_with_unit(&self) -> bool {
        self.0
            .first()
            .is_some_and(|word| matches!(word.key.as_str(), "fr" | "in" | "tk") || !word.list_codes().is_empty())
    }

    fn get_previous_word(&self, index: usize) -> Option<&Word<'a>> {
        self.0.get(index.checked_sub(1)?)
    }

    fn follows_word(&self, index: usize, list: &str) -> bool {
        self.get_previous_word(index).is_some_and(|word| is_listed(list, &word.key))
    }

    fn is_phrase_end(&self, index: usize) -> bool {
        !matches!(self.0[index].suffix, "" | "&") || index + 1 == self.0.len()
    }

    /// Returns whether the word at `index` is alone in brackets, or between a preposition and the end of a phrase.
    fn is_unit_position(&self, index: usize) -> bool {
        (self.0[index].prefix.ends_with(BRACKETS) || self.follows_word(index, PREPOSITIONS))
            && self.is_phrase_end(index)
    }

    /// Returns whether the word at `index` stands for a currency of ISO 4217 or for one of `assets`.
    fn is_known_unit(&self, index: usize, assets: &[AssetRecord]) -> bool {
        let word @ Word { text, key, .. } = &self.0[index];
        let is_code = |asset: &AssetRecord| [*text, key].iter().any(|it| it.eq_ignore_ascii_case(&asset.code));
        let (codes, is_asset) = (word.list_codes(), assets.iter().any(is_code));
        let (is_upper_case, is_short) = (!text.contains(char::is_lowercase), key.chars().count() < 3);
        // A code can be part of a word, as in USDT, TEUR and PayrollEUR.
        let has_code = (key.len() == 4 || !is_upper_case) && iterate_currencies().any(|(code, _)| text.contains(code));
        let has_sign = text.contains(is_currency_sign) || text.ends_with(['円', '元', '币', '幣']);
        if has_sign || (has_code && !word.is_harmless()) || (is_asset && is_upper_case) {
            return true;
        }
        if codes.is_empty() && !is_asset {
            return false;
        }
        if is_listed(HARMLESS_WORDS, key) {
            return is_upper_case && (self.is_unit_position(index) || self.follows_word(index, UNIT_LABELS));
        }
        if is_short || is_listed(HOMOGRAPHS, key) {
            let is_country = |it: &Word| codes.iter().any(|code| it.is_qualifier_of(code));
            return (is_upper_case && (key.len() == 3 || !(is_short || self.follows_word(index, "by"))))
                || (!word.is_harmless() && self.is_unit_position(index))
                || (!is_short && self.follows_word(index, PREPOSITIONS))
                || self.get_previous_word(index).is_some_and(is_country)
                || iterate_currencies().any(|(_, symbol)| symbol == text.trim_end_matches('.') && symbol.len() > 1);
        }
        (is_upper_case && key.len() == 3) || key.ends_with('s') || !self.is_company_name(index, codes, assets)
    }

    /// Returns whether the word at `index` contains the name of another currency than `asset`.
    fn is_compound_unit(&self, index: usize, assets: &[AssetRecord], asset: &AssetRecord) -> bool {
        let word = &self.0[index];
        word.list_codes().is_empty()
            && word.list_compound_codes().is_some_and(|(codes, is_end)| {
                (is_end || !codes.contains(&asset.code.as_str())) && !self.is_company_name(index, codes, assets)
            })
    }

    /// Returns whether the word at `index`, which can mean the currencies `codes`, is part of a company's name. If one
    /// of them is among `assets`, the file can well be in it, so the legal form must follow directly.
    fn is_company_name(&self, index: usize, codes: &[&str], assets: &[AssetRecord]) -> bool {
        let last_index = (index..self.0.len()).find(|index| self.is_phrase_end(*index)).unwrap_or(index);
        let is_asset = assets.iter().any(|asset| codes.contains(&asset.code.as_str()));
        let is_name = |it: &Word| it.text.starts_with(char::is_uppercase) && !is_listed(PURPOSE_WORDS, &it.key);
        is_listed(COMPANY_FORMS, &self.0[last_index].key)
            && (!is_asset || last_index == index + 1)
            && self.0[index..last_index].iter().all(is_name)
            && !self.0[..index].iter().any(|it| is_listed(PREPOSITIONS, &it.key))
    }

    /// Returns whether the word at `index` is labelled as the unit, or is an abbreviation at the position of one.
    fn is_unknown_unit(&self, index: usize) -> bool {
        let word = &self.0[index];
        let is_bracketed = |it: &Word| it.prefix.ends_with(BRACKETS);
        let is_labelled = self.follows_word(index, UNIT_LABELS)
            || (self.follows_word(index, "code is") && self.follows_word(index - 1, UNIT_LABELS))
            || (self.follows_word(index, PREPOSITIONS)
                && (self.follows_word(index - 1, AMOUNT_LABELS) || is_bracketed(&self.0[index - 1])));
        let is_abbreviation = word.key.chars().count() <= 3;
        (is_labelled || (is_abbreviation && self.is_unit_position(index))) && !self.0[index].is_harmless()
    }

    /// Returns whether the word at `index` identifies a currency by its country, as in "legal tender of Japan" and "in
    /// Kenyan currency".
    fn is_currency_owner(&self, index: usize) -> bool {
        let word = &self.0[index];
        let mut keys = self.0[..index].iter().rev().map(|it| it.key.as_str()).take(4).skip_while(|key| *key == "the");
        let follows_label = matches!(
            [keys.next(), keys.next(), keys.next()],
            [Some("of"), Some("currency"), _] | [Some("in" | "of"), Some("tender"), Some("legal")]
        );
        let precedes_label = self.0.get(index + 1).is_some_and(|it| it.prefix.is_empty() && it.key == "currency")
            && (self.follows_word(index, PREPOSITIONS) || self.is_phrase_end(index + 1))
            && iterate_currencies().any(|(code, _)| word.is_qualifier_of(code));
        (precedes_label || (follows_label && word.text.starts_with(char::is_uppercase))) && !word.is_harmless()
    }

    /// Returns whether the word at `index` can say that a unit which `asset` shares, such as the dollar, is another's.
    fn is_other_country(&self, index: usize, asset: &AssetRecord) -> bool {
        let list_neighbors =
            |index: usize| [index.wrapping_sub(1), index + 1].into_iter().filter(|it| *it < self.0.len());
        let key = &self.0[index].key;
        let is_ambiguous_unit = |index: usize| {
            let word = &self.0[index];
            let is_amount = word.text.contains(char::is_numeric);
            word.is_designation_of(asset)
                && !(is_amount && scale::is_amount_qualifier(key))
                && word.list_codes().iter().any(|code| *code != asset.code)
                && !self.get_previous_word(index).is_some_and(|it| it.is_qualifier_of(&asset.code))
        };
        // A word before the brackets of a unit is part of its name only if it names a country with that unit.
        let word = &self.0[index];
        if self.follows_word(index, "de of") && index >= 2 && is_ambiguous_unit(index - 2) {
            return !word.is_harmless();
        }
        let is_part_of_name = |unit_index: usize| {
            unit_index < index
                || !word.suffix.ends_with(BRACKETS)
                || self.0[unit_index].list_codes().iter().any(|code| word.is_qualifier_of(code))
        };
        !word.is_harmless() && list_neighbors(index).any(|it| is_ambiguous_unit(it) && is_part_of_name(it))
    }
}
