//! Input: the XML of a workbook's only sheet, a zero byte, and the XML of its styles.

#![no_main]

use std::io::{Cursor, Write};

use tilbury_fuzz::check_payment_file;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

const ROOT_RELATIONSHIPS: &[u8] = br#"<Relationships><Relationship Id="1" Target="xl/workbook.xml"
    Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/officeDocument"/></Relationships>"#;
const WORKBOOK: &[u8] = br#"<workbook><sheets><sheet name="Sheet" sheetId="1" r:id="1"/></sheets></workbook>"#;
const RELATIONSHIPS: &[u8] = br#"<Relationships><Relationship Id="1" Target="worksheets/sheet.xml"
    Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/worksheet"/></Relationships>"#;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut parts = input.splitn(2, |byte| *byte == 0);
    let mut writer = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in [
        ("_rels/.rels", ROOT_RELATIONSHIPS),
        ("xl/workbook.xml", WORKBOOK),
        ("xl/_rels/workbook.xml.rels", RELATIONSHIPS),
        ("xl/worksheets/sheet.xml", parts.next().unwrap()),
        ("xl/styles.xml", parts.next().unwrap_or(b"<styleSheet></styleSheet>")),
    ] {
        writer.start_file(name, SimpleFileOptions::default().compression_method(CompressionMethod::Stored)).unwrap();
        writer.write_all(content).unwrap();
    }
    check_payment_file(&writer.finish().unwrap().into_inner());
});
