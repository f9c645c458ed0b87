//! Finds a factor that a title gives to the amounts, as in "USD '000" or "Mio. EUR".
//!
//! Unlike the names of companies, the words for factors are a closed class. Most of those here are the compact number
//! formats of Unicode CLDR. One counts on either side of any currency, with or without a space, and wherever a unit can
//! stand.

use tilbury_types::AssetRecord;
use unicode_normalization::char::is_combining_mark;

use super::{AMOUNT_LABELS, BRACKETS, HOMOGRAPHS, PREPOSITIONS, UNIT_LABELS, Word, is_listed, normalize_word};
use crate::currency::{is_currency_sign, iterate_markers};

/// The starts of the words for a thousand, a million, a billion, their Indian counterparts, and a hundredth.
const FACTOR_STEMS: &str = "bilhao bilhoe bilion biliyan billion billon bilyon centavo centesim centim crore duisend \
    duizend migliai milhao milhar milhoe miliar milijard milijon milijun milioan milion miliyan miljar miljo \
    millares milliar millier millio millon milya milyon tausend thousand tisic tisoc tisuc tuhat tukst tusen tusind \
    tysiac tysiec εκατομμυρ χιλιαδ милиард милијард милион миллиард миллион мільион мільярд тисяч тысяч хиляд хиљад \
    مليار مليون ملايين بالملايين بالالاف بالاف میلیارد میلیون מיליארד מיליון אלפי באלפי";
/// Other words for factors and minor units.
const FACTOR_WORDS: &str = "cent elfu ezer hundreds hundredths juta kobo kopeck kopek lakh nghin paisa paise pence \
    pennies pesewa rappen ribu trieu tsd الاف هزار ہزار لاکھ کروڑ हजर लख करड হজর লখ কট พน ลาน";
/// Those that are also words, names or initials.
const SHORT_FACTOR_WORDS: &str = "bil bin bln bn cr cts k lac m md mds mi mia mii mil mila miles milj mill mille mio mld \
    mln mlrd mm mn mrd rb jt sats subunits th thou thous thsd tis tys χιλ млн млрд тис тыс хил الف אלף";
/// The factors that count as the only word of a cell.
const STANDALONE_FACTORS: &str = "billion cent crore kobo lakh million mio mln mrd thousand tsd";
/// Words that make a "unit" the fraction of a currency.
const MINOR_UNIT_ADJECTIVES: &str = "atomic base fractional lowest minor smallest";
/// Factors in scripts without spaces.
const FACTOR_CHARACTERS: &str = "千万萬億亿천만억";
/// The ends of the names of currencies in those scripts.
const UNIT_ENDINGS: [&str; 9] = ["元", "円", "圓", "币", "幣", "美金", "ドル", "원", "달러"];
const SCALE_LABELS: &str = "einheit escala factor multiplier scale unidad unidade unit unite 单位 単位 단위";
/// Words of a title that states an amount.
const TOTAL_WORDS: &str = "balance limit sum summe total totale";
/// Words that compare with the amount that follows them.
const COMPARISON_WORDS: &str = "above below over under";
const LIMIT_WORDS: &str = "exceeding least max maximum min minimum than";
/// Payments that a title describes by their amount.
const FIXED_PAYMENT_WORDS: &str = "advance allowance award bonus bonuses fee gift grant prize stipend";
/// Labels of a number that counts no rows.
const PERIOD_WORDS: &str = "batch date datum day kw monat month period quarter run week woche year";
/// Words between a factor and its currency.
const CONNECTORS: &str = "american d de di of s u us usa x";

/// A word, a number or a sign.
struct Token<'a> {
    word: Word<'a>,
    /// The spaces and punctuation since the previous token.
    separator: &'a str,
}

impl Token<'_> {
    /// Returns whether this is a number that is no year, and no later part of a date.
    fn is_count(&self) -> bool {
        let is_short = self.word.key.len() < 4 || self.word.text.contains(['.', ',']);
        self.is_number() && is_short && !matches!(self.separator, "-" | "/" | ".")
    }

    fn is_number(&self) -> bool {
        self.word.text.starts_with(char::is_numeric)
    }
}

/// Returns the size of the number that starts `text`, with its digit groups and decimal places.
fn measure_number(text: &str) -> usize {
    let count_digits = |text: &str| text.find(|it: char| !it.is_numeric()).unwrap_or(text.len());
    let (mut size, has_groups) = (count_digits(text), count_digits(text) <= 3);
    while let Some(separator) = text[size..].chars().next().filter(|it| ",.'’".contains(*it) || it.is_whitespace()) {
        match count_digits(&text[size + separator.len_utf8()..]) {
            digit_count @ 3 if has_groups => size += separator.len_utf8() + digit_count,
            digit_count @ (1 | 2) if ",.".contains(separator) => return size + 1 + digit_count,
            _ => break,
        }
    }
    size
}

fn split_tokens(text: &str) -> Vec<Token<'_>> {
    let is_sign = |it: char| is_currency_sign(it) || FACTOR_CHARACTERS.contains(it);
    let is_letter = |it: char| (it.is_alphabetic() || is_combining_mark(it)) && !is_sign(it) && !it.is_numeric();
    let is_start = |it: char| is_sign(it) || is_letter(it) || it.is_numeric();
    let (mut tokens, mut rest) = (Vec::new(), text);
    while let Some((start, first)) = rest.char_indices().find(|(_, it)| is_start(*it)) {
        let (prefix, tail) = rest.split_at(start);
        let size = match first {
            _ if is_sign(first) => first.len_utf8(),
            _ if first.is_numeric() => measure_number(tail),
            _ => tail.find(|it| !is_letter(it)).unwrap_or(tail.len()),
        };
        let text;
        (text, rest) = tail.split_at(size);
        let key = normalize_word(text).replace(|it: char| ",'’".contains(it) || it.is_whitespace(), "");
        let suffix = rest.split(is_start).next().unwrap_or(rest).trim_start_matches('.').trim();
        tokens.push(Token { word: Word { text, key, prefix: prefix.trim(), suffix }, separator: prefix });
    }
    tokens
}

/// Returns the word of the title `text` that gives amounts in `assets` another scale.
pub(crate) fn find_scale<'a>(text: &'a str, assets: &[AssetRecord]) -> Option<&'a str> {
    let tokens = split_tokens(text);
    let has_total = tokens.iter().any(|token| is_listed(TOTAL_WORDS, &token.word.key));
    let title = Tokens { tokens, assets, has_total };
    (0..title.tokens.len()).find(|index| title.is_scale(*index)).map(|index| title.tokens[index].word.text)
}

struct Tokens<'a, 'b> {
    tokens: Vec<Token<'a>>,
    assets: &'b [AssetRecord],
    /// Whether a number beside a currency is probably an amount.
    has_total: bool,
}

impl Tokens<'_, '_> {
    fn is_code(&self, text: &str) -> bool {
        let text = text.to_uppercase();
        text.len() > 2 && iterate_markers(&text, self.assets).next().is_some()
    }

    /// Returns whether `word` names a currency. With `is_strict`, it has no other meaning.
    fn is_currency(&self, word: &Word, is_strict: bool) -> bool {
        let is_ambiguous = || word.key.len() < 2 || word.is_harmless() || is_listed(HOMOGRAPHS, &word.key);
        word.text.starts_with(is_currency_sign)
            || self.is_code(word.text)
            || UNIT_ENDINGS.iter().any(|ending| word.text.ends_with(ending) || word.text.starts_with(ending))
            || !(word.list_codes().is_empty() || (is_strict && is_ambiguous()))
    }

    /// Returns whether the tokens before and after `index` name a currency, apart from connectors.
    fn find_currencies(&self, index: usize, is_strict: bool) -> [bool; 2] {
        let is_content = |token: &&Token| !CONNECTORS.split(' ').any(|connector| connector == token.word.key);
        [self.tokens[..index].iter().rfind(is_content), self.tokens[index + 1..].iter().find(is_content)]
            .map(|token| token.is_some_and(|token| self.is_currency(&token.word, is_strict)))
    }

    fn follows_word(&self, index: usize, lists: &[&str]) -> bool {
        self.tokens[..index].last().is_some_and(|token| lists.iter().any(|list| is_listed(list, &token.word.key)))
    }

    fn is_phrase_end(&self, index: usize) -> bool {
        !self.tokens[index].word.suffix.is_empty()
            || index + 1 == self.tokens.len()
            || self.precedes_word(index, "except unless")
    }

    /// Returns whether a word of `list` follows the token at `index` without punctuation.
    fn precedes_word(&self, index: usize, list: &str) -> bool {
        self.tokens.get(index + 1).is_some_and(|it| it.word.prefix.is_empty() && is_listed(list, &it.word.key))
    }

    /// Returns whether the token at `index` follows a bracket, a preposition or a label.
    fn is_unit_position(&self, index: usize) -> bool {
        self.tokens[index].word.prefix.contains(BRACKETS)
            || self.follows_word(index, &[PREPOSITIONS, AMOUNT_LABELS, UNIT_LABELS, SCALE_LABELS])
    }

    fn is_scale(&self, index: usize) -> bool {
        let (token, previous) = (&self.tokens[index], self.tokens[..index].last());
        let Word { text, key, prefix, .. } = &token.word;
        if token.is_number() {
            return self.is_numeric_scale(index) || self.is_labelled_factor(index);
        }
        if self.is_prefixed_code(text) || self.is_minor_unit(index) || self.is_standalone_factor(index) {
            return true;
        }
        if self.is_factor_of_total(index) {
            return false;
        }
        // "USD 5k" and "Total: 2 million" are amounts.
        if previous.is_some_and(Token::is_count)
            && !key.ends_with('s')
            && prefix.is_empty()
            && (token.separator.is_empty()
                || self.follows_word(index - 1, &[TOTAL_WORDS])
                || (self.follows_word(index - 1, &["amount"]) && self.follows_word(index - 2, &[TOTAL_WORDS]))
                || self.find_currencies(index - 1, true)[0])
        {
            return false;
        }
        if is_factor_word(key) {
            return key.ends_with('s')
                || self.is_unit_position(index)
                || self.find_currencies(index, false).contains(&true);
        }
        if is_listed(SHORT_FACTOR_WORDS, key) || FACTOR_CHARACTERS.contains(text) {
            let [follows_currency, precedes_currency] = self.find_currencies(index, true);
            // "M-Pesa" and "H&M" are names.
            let is_joint = |it: &Token| matches!(it.separator, "-" | "&") && !it.is_number();
            let is_joined = key.len() == 1
                && ((self.tokens.get(index + 1).is_some_and(is_joint) && !precedes_currency && token.separator == " ")
                    || (*prefix == "&" && !follows_currency));
            let is_alone = self.is_unit_position(index) && self.is_phrase_end(index);
            // The Spanish word for thousands is also an English one.
            let is_alone = if key == "miles" { self.follows_word(index, &["en"]) } else { is_alone };
            return !is_joined && (follows_currency || precedes_currency || is_alone);
        }
        false
    }

    /// Returns whether the token at `index` starts a phrase such as "minor units" or "smallest currency unit".
    fn is_minor_unit(&self, index: usize) -> bool {
        if !is_listed(MINOR_UNIT_ADJECTIVES, &self.tokens[index].word.key) {
            return false;
        }
        let mut words = self.tokens.iter().map(|token| &token.word).enumerate().skip(index + 1);
        words.find(|(_, word)| word.key != "currency" && !self.is_currency(word, true)).is_some_and(
            |(noun_index, noun)| {
                // "Base unit: USD" is a label, and "lowest unit price" has another noun.
                let is_complete = self.tokens[index].word.key != "base" && self.is_phrase_end(noun_index);
                noun.key == "units" || (is_listed("denomination unit", &noun.key) && is_complete)
            },
        )
    }

    /// Returns whether the token at `index` is a factor, and the only one apart from the label of a total.
    fn is_standalone_factor(&self, index: usize) -> bool {
        index + 1 == self.tokens.len()
            && is_listed(STANDALONE_FACTORS, &self.tokens[index].word.key)
            && self.tokens[..index].iter().all(|token| is_listed(TOTAL_WORDS, &token.word.key))
    }

    /// Returns whether the token at `index` belongs to the number of a total, as in "Total: 1500k" and "Total 5 lakhs".
    fn is_factor_of_total(&self, index: usize) -> bool {
        let Some(number) = self.tokens[..index].last().filter(|token| token.is_number()) else { return false };
        let is_year = number.word.key.parse().is_ok_and(|value: u16| (1900..2100).contains(&value));
        let is_attached = self.tokens[index].separator.is_empty() && self.tokens[index].word.key.len() == 1;
        let is_last_word = index + 1 == self.tokens.len() && self.precedes_word(index - 1, "crore lakh million");
        self.follows_word(self.find_amount_bounds(index - 1).0, &[TOTAL_WORDS])
            && ((is_attached && !is_year) || (number.is_count() && is_last_word))
    }

    /// Returns the indices of the first and last token of the number at `index` with its adjacent currencies.
    fn find_amount_bounds(&self, index: usize) -> (usize, usize) {
        let Word { prefix, suffix, .. } = &self.tokens[index].word;
        let is_currency = |token: Option<&Token>| token.is_some_and(|it| self.is_currency(&it.word, true));
        (
            index - usize::from(prefix.is_empty() && is_currency(self.tokens[..index].last())),
            index + usize::from(suffix.is_empty() && is_currency(self.tokens.get(index + 1))),
        )
    }

    /// Returns whether the words directly beside the number at `index` and its currency make it an amount, as in
    /// "below 1000 USD", "USD 1,000 each", "bonus of $1,000" and "$1,000 bonus".
    fn is_stated_amount(&self, index: usize) -> bool {
        let (first_index, last_index) = self.find_amount_bounds(index);
        let follows_directly =
            |index: usize, list| self.tokens[index].word.prefix.is_empty() && self.follows_word(index, &[list]);
        let is_last_word = |list| self.precedes_word(last_index, list) && self.is_phrase_end(last_index + 1);
        // "Carried over" and "table below" compare nothing, unlike "payments over".
        let has_subject = || self.tokens[..first_index - 1].last().is_some_and(|token| token.word.key.ends_with('s'));
        let is_amount = follows_directly(first_index, LIMIT_WORDS)
            || (follows_directly(first_index, COMPARISON_WORDS) && has_subject())
            || (follows_directly(first_index, "to") && follows_directly(first_index - 1, "up"))
            || (follows_directly(first_index, "of") && follows_directly(first_index - 1, FIXED_PAYMENT_WORDS))
            || (self.follows_word(first_index, &[FIXED_PAYMENT_WORDS]) && is_last_word("apiece each"))
            || (first_index == 0 && self.precedes_word(last_index, "bonus bonuses stipend"));
        // "Amounts below USD 1,000" and "Unit: bonus of USD 1,000" can define the unit.
        let is_label = |token: &Token| {
            [SCALE_LABELS, "amount figure multiple number value"].iter().any(|list| is_listed(list, &token.word.key))
        };
        is_amount && !self.tokens.iter().any(is_label)
    }

    /// Returns whether the number at `index` is a power of ten that is labelled as the unit, as in "unit: USD 1 million",
    /// "units of 10,000 USD" and "in 100s".
    fn is_labelled_factor(&self, index: usize) -> bool {
        let key = &self.tokens[index].word.key;
        let has_factor = self.tokens.get(index + 1).is_some_and(|Token { word, separator }| {
            (word.prefix.is_empty() && (is_factor_word(&word.key) || is_listed(SHORT_FACTOR_WORDS, &word.key)))
                || (word.key == "s" && separator.is_empty() && key.len() > 2)
        });
        let first_index = self.find_amount_bounds(index).0;
        let last_index = self.find_amount_bounds(index + usize::from(has_factor)).1;
        let is_labelled = match self.tokens[first_index].word.prefix {
            "" => {
                self.follows_word(first_index, &["en in"])
                    || (self.follows_word(first_index, &["of"]) && self.follows_word(first_index - 1, &[SCALE_LABELS]))
            }
            _ => self.follows_word(first_index, &[SCALE_LABELS]) && !self.follows_word(first_index - 1, &["per"]),
        };
        key.trim_end_matches('0') == "1"
            && is_labelled
            && self.is_phrase_end(last_index)
            && (has_factor || (key.len() > 2 && first_index < last_index))
    }

    /// Returns whether the token at `index` is inside brackets that contain no word such as "total".
    fn is_bracketed_without_total(&self, index: usize) -> bool {
        let has_bracket =
            |token: &Token| token.separator.contains(BRACKETS) || token.separator.contains([')', ']', '）']);
        self.tokens[..=index].iter().rposition(has_bracket).is_some_and(|first_index| {
            let first_token = &self.tokens[first_index];
            let other_tokens = self.tokens[first_index + 1..].iter().take_while(|token| !has_bracket(token));
            first_token.word.prefix.ends_with(BRACKETS)
                && !other_tokens.chain([first_token]).any(|token| is_listed(TOTAL_WORDS, &token.word.key))
        })
    }

    /// Returns whether `text` joins a code and a factor, as kUSD, TEUR and USDmn do.
    fn is_prefixed_code(&self, text: &str) -> bool {
        let is_factor = |key: String| is_factor_word(&key) || is_listed(SHORT_FACTOR_WORDS, &key);
        let has_parts = |(start, end): (&str, &str)| {
            (self.is_code(start) && is_factor(normalize_word(end)))
                || (self.is_code(end) && (start.eq_ignore_ascii_case("t") || is_factor(normalize_word(start))))
        };
        text.len() < 32
            && !self.is_code(text)
            && text.char_indices().any(|(offset, _)| has_parts(text.split_at(offset)))
    }

    /// Returns whether the number at `index` is a factor, as in "x 100", "1,000 USD" and "000s".
    fn is_numeric_scale(&self, index: usize) -> bool {
        let Word { key, prefix, suffix, .. } = &self.tokens[index].word;
        let zeros = key.strip_prefix('1').unwrap_or(key);
        if zeros.len() < 2 || zeros.contains(|it| it != '0') || key == "00" {
            return false;
        }
        let [follows_currency, precedes_currency] = self.find_currencies(index, false);
        let follows_operator = prefix.ends_with(['×', '*']) || (*prefix == "/" && follows_currency);
        if follows_operator || self.follows_word(index, &["x"]) {
            // "Stipends: 12 x 100 USD" counts the rows, but "Jan 27 x 1000 USD" does not.
            let operator_index = index - usize::from(!follows_operator);
            let has_count = self.tokens[..operator_index]
                .last()
                .is_some_and(|it| it.is_count() && it.separator == ": " && !it.word.text.contains('.'))
                && !self.follows_word(operator_index - 1, &[PERIOD_WORDS]);
            return !(has_count && precedes_currency && self.tokens[index].separator.ends_with(' '));
        }
        let is_plural = self.tokens.get(index + 1).is_some_and(|it| {
            it.word.text.strip_prefix(['s', 'S']).is_some_and(|rest| rest.is_empty() || self.is_code(rest))
                && (it.separator.is_empty() || matches!(*suffix, "'" | "’"))
        });
        let is_beside_currency =
            (follows_currency && !prefix.contains(',')) || (precedes_currency && suffix.is_empty());
        let is_alone = self.is_unit_position(index) && self.is_phrase_end(index);
        if zeros == key {
            return is_plural
                || self.is_unit_position(index)
                || follows_currency
                || precedes_currency
                || prefix.ends_with(['\'', '’', '‘']);
        }
        let follows_preposition = self.follows_word(index - usize::from(follows_currency), &[PREPOSITIONS]);
        let (first_index, last_index) = self.find_amount_bounds(index);
        let is_bracketed = (self.tokens[first_index].word.prefix.ends_with(BRACKETS) && self.is_phrase_end(last_index))
            || self.is_bracketed_without_total(index);
        let is_amount = (self.has_total && !is_bracketed) || self.is_stated_amount(index);
        zeros.len().is_multiple_of(3)
            && (is_plural || is_alone || follows_preposition || (is_beside_currency && !is_amount))
    }
}

/// Returns whether the word `key` describes an amount beside it, and so names no country.
pub(super) fn is_amount_qualifier(key: &str) -> bool {
    [TOTAL_WORDS, COMPARISON_WORDS, LIMIT_WORDS, FIXED_PAYMENT_WORDS, "apiece each million"]
        .iter()
        .any(|list| is_listed(list, key))
}

fn is_factor_word(key: &str) -> bool {
    is_listed(FACTOR_WORDS, key) || FACTOR_STEMS.split(' ').any(|stem| key.starts_with(stem))
}
