//! Writes the elements of one document. A path has names that are separated by `/`, and opens one element for each.

use std::fmt::Display;

use jiff::Timestamp;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use tilbury_api::AmountView;
use tilbury_bank::Bic;

use crate::amount::{UnrepresentableAmount, format_value};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";

pub(crate) struct DocumentWriter {
    writer: Writer<Vec<u8>>,
    /// The first amount that could not be written. It spares every caller a `Result`.
    failure: Option<UnrepresentableAmount>,
}

pub(crate) fn to_timestamp(time_ms: u64) -> Timestamp {
    let timestamp = i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    timestamp.unwrap_or(Timestamp::MAX)
}

/// Returns the Unix time `time_ms` as an `ISODateTime` in UTC.
pub(crate) fn format_time(time_ms: u64) -> String {
    format!("{:.3}", to_timestamp(time_ms))
}

/// Returns the day of the Unix time `time_ms` as an `ISODate` in UTC.
pub(crate) fn format_date(time_ms: u64) -> String {
    format_time(time_ms)[.."2027-01-31".len()].into()
}

/// Returns the message `message_name`, whose element `root_name` has what `write_content` writes.
pub(crate) fn write_document(
    message_name: &str,
    root_name: &str,
    write_content: impl FnOnce(&mut DocumentWriter),
) -> Result<Vec<u8>, UnrepresentableAmount> {
    let mut writer = DocumentWriter { writer: Writer::new_with_indent(Vec::new(), b' ', 1), failure: None };
    writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)));
    let namespace = format!("{NAMESPACE_PREFIX}{message_name}");
    writer.write_event(Event::Start(BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())])));
    writer.write_group(root_name, write_content);
    writer.write_event(Event::End(BytesEnd::new("Document")));
    writer.writer.get_mut().push(b'\n');
    writer.failure.map_or(Ok(writer.writer.into_inner()), Err)
}

impl DocumentWriter {
    fn write_event(&mut self, event: Event<'_>) {
        self.writer.write_event(event).expect("writing to memory does not fail");
    }

    pub(crate) fn write_group(&mut self, path: &str, write_content: impl FnOnce(&mut Self)) {
        path.split('/').for_each(|name| self.write_event(Event::Start(BytesStart::new(name))));
        write_content(self);
        path.rsplit('/').for_each(|name| self.write_event(Event::End(BytesEnd::new(name))));
    }

    /// Writes `value` as text. A character that XML cannot hold, as a stranger's reference can have, is replaced.
    pub(crate) fn write_value(&mut self, path: &str, value: impl Display) {
        let is_forbidden = |character: char| character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}');
        let text = value.to_string().replace(is_forbidden, "\u{fffd}");
        self.write_group(path, |writer| writer.write_event(Event::Text(BytesText::new(&text))));
    }

    pub(crate) fn write_option(&mut self, path: &str, value: Option<impl Display>) {
        value.into_iter().for_each(|value| self.write_value(path, value));
    }

    /// Writes the element `name`, which is no path.
    pub(crate) fn write_amount(&mut self, name: &str, amount: &AmountView) {
        match format_value(amount) {
            Ok(value) => {
                self.write_event(Event::Start(BytesStart::new(name).with_attributes([("Ccy", amount.asset.as_str())])));
                self.write_event(Event::Text(BytesText::new(value)));
                self.write_event(Event::End(BytesEnd::new(name)));
            }
            Err(error) => _ = self.failure.get_or_insert(error),
        }
    }

    pub(crate) fn write_agent(&mut self, path: &str, bic: &Bic) {
        self.write_group(path, |writer| writer.write_value("FinInstnId/BICFI", bic));
    }
}
