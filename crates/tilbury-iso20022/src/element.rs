//! An element of a parsed message. It records which of its texts were read, so that no other one is dropped unnoticed.

use std::cell::Cell;
use std::collections::HashMap;
use std::fmt::Display;
use std::str::FromStr;

use crate::error::{MessageError, Result};

#[derive(Debug, Default)]
pub(crate) struct Element {
    /// The name without its prefix.
    pub(crate) name: String,
    line_number: usize,
    /// Whether its namespace differs from its parent's. No path leads through such an element.
    pub(crate) is_foreign: bool,
    /// For a `Document`, the end of its namespace, such as `pacs.008.001.08`.
    pub(crate) message_name: Option<String>,
    /// The attribute `Ccy`, which is the only one that the schemas have.
    pub(crate) currency: Option<String>,
    pub(crate) text: String,
    pub(crate) children: Vec<Element>,
    is_read: Cell<bool>,
}

impl Element {
    pub(crate) fn new(name: &str, line_number: usize) -> Self {
        Self { name: name.into(), line_number, ..Self::default() }
    }

    pub(crate) fn describe_error(&self, cause: impl Display) -> MessageError {
        MessageError::Invalid {
            line_number: self.line_number,
            element_name: self.name.clone(),
            cause: cause.to_string(),
        }
    }

    pub(crate) fn check_condition(&self, is_valid: bool, cause: impl Display) -> Result<()> {
        if is_valid { Ok(()) } else { Err(self.describe_error(cause)) }
    }

    pub(crate) fn iterate_children(&self, name: &str) -> impl Iterator<Item = &Self> {
        self.children.iter().filter(move |child| child.name == name && !child.is_foreign)
    }

    /// Returns the element at `path`, whose names are separated by `/`. None of them may be repeated, except one that ends
    /// with `*`, which selects the first.
    pub(crate) fn find_element(&self, path: &str) -> Result<Option<&Self>> {
        let mut element = self;
        for step in path.split('/') {
            let mut matches = element.iterate_children(step.trim_end_matches('*'));
            let Some(first) = matches.next() else { return Ok(None) };
            if let Some(second) = matches.next().filter(|_| !step.ends_with('*')) {
                return Err(second.describe_error("it is repeated"));
            }
            element = first;
        }
        Ok(Some(element))
    }

    pub(crate) fn get_element(&self, path: &str) -> Result<&Self> {
        self.find_element(path)?.ok_or_else(|| self.describe_error(format_args!("it lacks {}", path.replace('*', ""))))
    }

    /// Returns the text, with one space for each sequence of white space, because editors indent and wrap it.
    fn normalize_text(&self) -> String {
        Vec::from_iter(self.text.split_ascii_whitespace()).join(" ")
    }

    pub(crate) fn parse_text<T: FromStr<Err: Display>>(&self) -> Result<T> {
        self.check_condition(self.children.is_empty(), "it must have only text")?;
        self.mark_read();
        self.normalize_text().parse().map_err(|error| self.describe_error(error))
    }

    pub(crate) fn get_value<T: FromStr<Err: Display>>(&self, path: &str) -> Result<T> {
        self.get_element(path)?.parse_text()
    }

    /// Returns the value at `path`. An empty element counts as an absent one.
    pub(crate) fn find_value<T: FromStr<Err: Display>>(&self, path: &str) -> Result<Option<T>> {
        self.find_element(path)?.filter(|element| !element.is_empty()).map(Self::parse_text).transpose()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.children.is_empty() && self.text.trim_ascii().is_empty()
    }

    /// Excludes this element and its descendants from [`Self::visit_unread_texts`].
    pub(crate) fn mark_read(&self) {
        self.is_read.set(true);
    }

    /// Passes each descendant whose text was not read to `visit_text`, with its path and that text. A repeated name has its
    /// number in the path from the second on, as in `RmtInf/Ustrd[2]`. It stops at the first error.
    pub(crate) fn visit_unread_texts(
        &self,
        path: &mut String,
        visit_text: &mut impl FnMut(&Self, &str, String) -> Result<()>,
    ) -> Result<()> {
        let mut name_counts = HashMap::<&str, usize>::new();
        for child in &self.children {
            let count = name_counts.entry(&child.name).and_modify(|count| *count += 1).or_insert(1);
            let parent_length = path.len();
            path.push_str(&child.name);
            if *count > 1 {
                path.push_str(&format!("[{count}]"));
            }
            if !child.is_read.get() {
                if !child.text.trim_ascii().is_empty() {
                    let unit = child.currency.as_ref().map(|code| format!(" {code}")).unwrap_or_default();
                    visit_text(child, path, child.normalize_text() + &unit)?;
                }
                path.push('/');
                child.visit_unread_texts(path, visit_text)?;
            }
            path.truncate(parent_length);
        }
        Ok(())
    }
}
