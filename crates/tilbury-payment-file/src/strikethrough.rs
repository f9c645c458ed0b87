//! Finds the strikethrough fonts that are not in the style of a cell: in rich text (ECMA-376, part 1, section 18.4.7), and in
//! conditional formats (section 18.3.1.18), whose conditions are not evaluated.

use std::collections::HashSet;

use calamine::{Dimensions, XlsxError};
use quick_xml::events::{BytesStart, Event};

use crate::workbook_xml::{Archive, find_attribute, visit_part};

/// The cells of a sheet that are struck out, or can be. A position is a row index and a column index.
#[derive(Default)]
pub(super) struct StruckCells {
    pub(super) rich_text_positions: Vec<(u32, u32)>,
    pub(super) conditional_ranges: Vec<Dimensions>,
}

fn is_strikethrough(element: &BytesStart) -> bool {
    element.local_name().as_ref() == "strike"
        && !matches!(find_attribute(element, "val").as_deref(), Some("0" | "false"))
}

/// Returns the indices of the elements `local_name` that have a strikethrough font, in the optional part at `path`.
fn list_struck_indices(archive: &mut Archive, path: &str, local_name: &str) -> Result<HashSet<usize>, XlsxError> {
    let (mut element_count, mut indices) = (0_usize, HashSet::new());
    let result = visit_part(archive, path, |event| match event {
        Event::Start(element) if element.local_name().as_ref() == local_name => element_count += 1,
        Event::Start(element) if is_strikethrough(element) => indices.extend(element_count.checked_sub(1)),
        _ => {}
    });
    match result {
        Ok(()) | Err(XlsxError::FileNotFound(_)) => Ok(indices),
        Err(error) => Err(error),
    }
}

/// Returns the position of a `reference` such as `B5`. An omitted row or column is that of `default_position`.
fn parse_position(reference: &str, default_position: (u32, u32)) -> (u32, u32) {
    let letters =
        reference.bytes().filter(u8::is_ascii_alphabetic).map(|it| u32::from(it.to_ascii_uppercase() - b'A') + 1);
    let column_number = letters.fold(0_u32, |number, letter| number.saturating_mul(26).saturating_add(letter));
    let row_number: u32 = reference.trim_start_matches(|it: char| !it.is_ascii_digit()).parse().unwrap_or(0);
    (
        row_number.checked_sub(1).unwrap_or(default_position.0),
        column_number.checked_sub(1).unwrap_or(default_position.1),
    )
}

fn parse_range(reference: &str) -> Dimensions {
    let (start, end) = reference.split_once(':').unwrap_or((reference, reference));
    Dimensions { start: parse_position(start, (0, 0)), end: parse_position(end, (u32::MAX, u32::MAX)) }
}

/// Returns the struck cells of the sheet at `sheet_path`.
pub(super) fn find_struck_cells(archive: &mut Archive, sheet_path: &str) -> Result<StruckCells, XlsxError> {
    let string_indices = list_struck_indices(archive, "sharedStrings.xml", "si")?;
    let format_indices = list_struck_indices(archive, "styles.xml", "dxf")?;
    let (mut cells, mut position, mut next_position) = (StruckCells::default(), (0, 0), (0_u32, 0_u32));
    // The text of the latest element, and the properties of the enclosing cell or conditional format.
    let (mut text, mut references, mut is_shared, mut is_struck) = (String::new(), String::new(), false, false);
    visit_part(archive, sheet_path, |event| match event {
        Event::Start(element) => {
            let get_attribute = |name| find_attribute(element, name).unwrap_or_default();
            text.clear();
            match element.local_name().as_ref() {
                "row" => next_position = parse_position(&get_attribute("r"), next_position),
                "c" => {
                    position = parse_position(&get_attribute("r"), next_position);
                    next_position = (position.0, position.1.saturating_add(1));
                    (is_shared, is_struck) = (get_attribute("t") == "s", false);
                }
                "conditionalFormatting" => (references, is_struck) = (get_attribute("sqref"), false),
                "cfRule" => is_struck |= get_attribute("dxfId").parse().is_ok_and(|it| format_indices.contains(&it)),
                _ => is_struck |= is_strikethrough(element),
            }
        }
        Event::Text(content) => text.push_str(content),
        Event::End(element) => match element.local_name().as_ref() {
            "row" => next_position = (next_position.0.saturating_add(1), 0),
            "v" => is_struck |= is_shared && text.trim().parse().is_ok_and(|it| string_indices.contains(&it)),
            "c" if is_struck => cells.rich_text_positions.push(position),
            "sqref" => references.clone_from(&text),
            "conditionalFormatting" if is_struck => {
                cells.conditional_ranges.extend(references.split_whitespace().map(parse_range))
            }
            _ => {}
        },
        _ => {}
    })?;
    Ok(cells)
}
