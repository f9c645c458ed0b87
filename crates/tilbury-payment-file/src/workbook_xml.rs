//! Reads the XML of a workbook, for the properties that the workbook library does not report.

use std::io::{BufReader, Cursor};

use calamine::XlsxError;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

pub(super) type Archive<'a> = zip::ZipArchive<Cursor<&'a [u8]>>;

/// Returns the value of the attribute of `element` that has `local_name` in any namespace.
pub(super) fn find_attribute(element: &BytesStart, local_name: &str) -> Option<String> {
    let attribute =
        element.attributes().flatten().find(|attribute| attribute.key.local_name().as_ref() == local_name)?;
    Some(attribute.normalized_value(XmlVersion::Implicit1_0).ok()?.into())
}

/// Passes the events of the only part whose path ends with `path` to `visit_event`. An empty element starts and ends.
pub(super) fn visit_part(
    archive: &mut Archive,
    path: &str,
    mut visit_event: impl FnMut(&Event),
) -> Result<(), XlsxError> {
    let normalize_path = |path: &str| format!("/{}", path.replace('\\', "/").trim_start_matches('/').to_lowercase());
    let suffix = normalize_path(path);
    let part_names = archive.file_names().flatten().filter(|name| normalize_path(name).ends_with(&suffix));
    let [part_name] = &Vec::from_iter(part_names.map(String::from))[..] else {
        return Err(XlsxError::FileNotFound(path.into()));
    };
    let mut reader = Reader::from_reader(BufReader::new(archive.by_name(part_name)?));
    reader.config_mut().expand_empty_elements = true;
    let mut buffer = Vec::new();
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Eof => return Ok(()),
            event => visit_event(&event),
        }
        buffer.clear();
    }
}

/// Returns the results of `map_element` for the elements with `local_name` in the part at `path`.
pub(super) fn map_elements<T>(
    archive: &mut Archive,
    path: &str,
    local_name: &str,
    mut map_element: impl FnMut(&BytesStart) -> Option<T>,
) -> Result<Vec<T>, XlsxError> {
    let mut values = Vec::new();
    visit_part(archive, path, |event| match event {
        Event::Start(element) if element.local_name().as_ref() == local_name => values.extend(map_element(element)),
        _ => {}
    })?;
    Ok(values)
}

/// Returns the path of the part of the sheet `sheet_name`.
pub(super) fn find_sheet_path(archive: &mut Archive, sheet_name: &str) -> Result<String, XlsxError> {
    let mut find_value = |path, local_name, (key_name, key): (&str, &str), value_name| {
        let values = map_elements(archive, path, local_name, |element| {
            find_attribute(element, value_name).filter(|_| find_attribute(element, key_name).as_deref() == Some(key))
        });
        values?.pop().ok_or_else(|| XlsxError::WorksheetNotFound(sheet_name.into()))
    };
    let relationship_id = find_value("workbook.xml", "sheet", ("name", sheet_name), "id")?;
    find_value("workbook.xml.rels", "Relationship", ("Id", &relationship_id), "Target")
}
