//! Finds the rows of a sheet that a filter, an outline or the author hides. The workbook library does not report them.

use std::collections::HashSet;
use std::io::{BufReader, Cursor};

use calamine::XlsxError;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

type Archive<'a> = zip::ZipArchive<Cursor<&'a [u8]>>;

/// Returns the value of the attribute of `element` that has `local_name` in any namespace.
fn find_attribute(element: &BytesStart, local_name: &str) -> Option<String> {
    let attribute =
        element.attributes().flatten().find(|attribute| attribute.key.local_name().as_ref() == local_name)?;
    Some(attribute.normalized_value(XmlVersion::Implicit1_0).ok()?.into())
}

/// Returns the results of `map_element` for the elements with `local_name`, in the only part whose path ends with `path`.
fn map_elements<T>(
    archive: &mut Archive,
    path: &str,
    local_name: &str,
    mut map_element: impl FnMut(&BytesStart) -> Option<T>,
) -> Result<Vec<T>, XlsxError> {
    let normalize_path = |path: &str| format!("/{}", path.replace('\\', "/").trim_start_matches('/').to_lowercase());
    let suffix = normalize_path(path);
    let part_names = archive.file_names().flatten().filter(|name| normalize_path(name).ends_with(&suffix));
    let [part_name] = &Vec::from_iter(part_names.map(String::from))[..] else {
        return Err(XlsxError::FileNotFound(path.into()));
    };
    let mut reader = Reader::from_reader(BufReader::new(archive.by_name(part_name)?));
    let (mut buffer, mut values) = (Vec::new(), Vec::new());
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Start(element) | Event::Empty(element) if element.local_name().as_ref() == local_name => {
                values.extend(map_element(&element));
            }
            Event::Eof => return Ok(values),
            _ => {}
        }
        buffer.clear();
    }
}

/// Returns the line numbers of the hidden rows of the sheet `sheet_name` (ECMA-376, part 1, section 18.3.1.73).
pub(super) fn list_hidden_rows(archive: &mut Archive, sheet_name: &str) -> Result<HashSet<u64>, XlsxError> {
    let mut find_value = |path, local_name, (key_name, key): (&str, &str), value_name| {
        let values = map_elements(archive, path, local_name, |element| {
            find_attribute(element, value_name).filter(|_| find_attribute(element, key_name).as_deref() == Some(key))
        });
        values?.pop().ok_or_else(|| XlsxError::WorksheetNotFound(sheet_name.into()))
    };
    let relationship_id = find_value("workbook.xml", "sheet", ("name", sheet_name), "id")?;
    let sheet_path = find_value("workbook.xml.rels", "Relationship", ("Id", &relationship_id), "Target")?;
    let mut line_number = 0_u64;
    let line_numbers = map_elements(archive, &sheet_path, "row", |row| {
        let stated_number = find_attribute(row, "r").and_then(|number| number.parse().ok());
        line_number = stated_number.unwrap_or(line_number.saturating_add(1));
        let has_no_height = find_attribute(row, "ht").is_some_and(|height| height.parse() == Ok(0.0));
        (has_no_height || matches!(find_attribute(row, "hidden").as_deref(), Some("1" | "true"))).then_some(line_number)
    })?;
    Ok(HashSet::from_iter(line_numbers))
}
