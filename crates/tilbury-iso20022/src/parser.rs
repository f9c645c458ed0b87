//! Turns bytes into a tree of [`Element`]s, within limits. It resolves no entity but the five of XML itself.

use std::borrow::Cow;
use std::fmt::Display;

use encoding_rs::{Encoding, UTF_8};
use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesRef, BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, Reader, XmlVersion};

use crate::element::Element;
use crate::error::{MessageError, Result};

/// Maximum size of a message. An indented transaction with two addresses has about 3 KiB.
pub const MAX_MESSAGE_SIZE: usize = 4 << 20;
/// The schemas nest up to 15 levels, and an envelope adds a few.
const MAX_DEPTH: usize = 32;
/// An element takes about 150 bytes of memory, and its encoding can have 4.
const MAX_ELEMENT_COUNT: usize = 250_000;
/// Bounds the time to compare an element's namespace with its parent's.
const MAX_NAMESPACE_SIZE: usize = 256;

fn check_limit(count: usize, limit: usize, unit: &'static str) -> Result<()> {
    if count <= limit { Ok(()) } else { Err(MessageError::TooLarge { limit, unit }) }
}

/// Decodes `bytes` by their byte order mark, or else by their XML declaration.
fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>> {
    let declared_encoding = match Reader::from_reader(bytes).read_event() {
        Ok(Event::Decl(declaration)) => {
            declaration.encoding().and_then(|label| Encoding::for_label(label.ok()?.as_bytes()))
        }
        _ => None,
    };
    // A declaration that is readable as ASCII is not in UTF-16, whatever it says.
    let (text, encoding, has_errors) = declared_encoding.map_or(UTF_8, Encoding::output_encoding).decode(bytes);
    if has_errors {
        let line_number = text.split(char::REPLACEMENT_CHARACTER).next().unwrap_or_default().split('\n').count();
        return Err(MessageError::Malformed {
            line_number,
            cause: format!("the text is not valid {}", encoding.name()),
        });
    }
    Ok(text)
}

struct Parser<'a> {
    reader: NsReader<&'a [u8]>,
    /// The elements that have started and not ended, each with its namespace. The first is the artificial root.
    open_elements: Vec<(Element, String)>,
    element_count: usize,
    /// The line at which the current event starts.
    line_number: usize,
}

impl Parser<'_> {
    fn describe_error(&self, cause: impl Display) -> MessageError {
        MessageError::Malformed { line_number: self.line_number, cause: cause.to_string() }
    }

    fn get_current_element(&mut self) -> &mut Element {
        &mut self.open_elements.last_mut().expect("the root is never closed").0
    }

    fn open_element(&mut self, tag: &BytesStart) -> Result<()> {
        self.element_count += 1;
        check_limit(self.element_count, MAX_ELEMENT_COUNT, "elements")?;
        check_limit(self.open_elements.len(), MAX_DEPTH, "levels of elements")?;
        let (namespace, name) = match self.reader.resolver().resolve_element(tag.name()) {
            (ResolveResult::Bound(namespace), name) => (namespace.0, name),
            (ResolveResult::Unbound, name) => ("", name),
            (ResolveResult::Unknown(_), _) => return Err(self.describe_error("a namespace prefix is not declared")),
        };
        check_limit(namespace.len(), MAX_NAMESPACE_SIZE, "bytes in a namespace")?;
        let mut element = Element::new(name.into_inner(), self.line_number);
        element.is_foreign =
            self.open_elements.last().is_some_and(|(_, parent_namespace)| parent_namespace != namespace);
        if element.name == "Document" {
            element.message_name = namespace.rsplit(':').next().filter(|name| !name.is_empty()).map(String::from);
        }
        // The library's check for repeated attributes is not needed for others than this one.
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(|error| self.describe_error(error))?;
            if attribute.key.0 == "Ccy" {
                let value =
                    attribute.normalized_value(XmlVersion::Implicit1_0).map_err(|it| self.describe_error(it))?;
                if element.currency.replace(value.into()).is_some() {
                    return Err(self.describe_error("the attribute Ccy is repeated"));
                }
            }
        }
        self.open_elements.push((element, namespace.into()));
        Ok(())
    }

    fn close_element(&mut self) {
        let (element, _) = self.open_elements.pop().expect("the reader has matched the end tag with a start tag");
        self.get_current_element().children.push(element);
    }

    fn append_reference(&mut self, reference: &BytesRef) -> Result<()> {
        let character = reference.resolve_char_ref().map_err(|error| self.describe_error(error))?;
        let character = character.or_else(|| resolve_xml_entity(reference)?.chars().next());
        let character = character.ok_or_else(|| self.describe_error("an entity is undefined; write & as &amp;"))?;
        self.get_current_element().text.push(character);
        Ok(())
    }
}

/// Returns an artificial root, whose children are the top-level elements of `bytes`. There can be several, because systems
/// save a business application header and its document one after the other.
pub(crate) fn parse_tree(bytes: &[u8]) -> Result<Element> {
    check_limit(bytes.len(), MAX_MESSAGE_SIZE, "bytes")?;
    let text = decode_text(bytes)?;
    let mut reader = NsReader::from_str(&text);
    reader.config_mut().expand_empty_elements = true;
    let open_elements = vec![(Element::new("the message", 1), String::new())];
    let mut parser = Parser { reader, open_elements, element_count: 0, line_number: 1 };
    let mut offset = 0;
    loop {
        let next_offset = (parser.reader.buffer_position() as usize).min(text.len());
        parser.line_number += text.as_bytes()[offset..next_offset].iter().filter(|byte| **byte == b'\n').count();
        offset = next_offset;
        match parser.reader.read_event().map_err(|error| parser.describe_error(error))? {
            Event::Start(tag) => parser.open_element(&tag)?,
            Event::End(_) => parser.close_element(),
            // A comment can split a text, and the parts of an amount belong together.
            Event::Text(text) => parser.get_current_element().text.push_str(&text),
            Event::CData(text) => parser.get_current_element().text.push_str(&text),
            Event::GeneralRef(reference) => parser.append_reference(&reference)?,
            Event::DocType(_) => return Err(parser.describe_error("a document type declaration is not allowed")),
            Event::Eof if parser.open_elements.len() > 1 => {
                return Err(parser.describe_error("the message ends inside an element"));
            }
            Event::Eof => return Ok(parser.open_elements.remove(0).0),
            Event::Empty(_) | Event::Comment(_) | Event::Decl(_) | Event::PI(_) => {}
        }
    }
}
