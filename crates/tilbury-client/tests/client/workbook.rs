//! Payment files in the .xlsx format.

use rust_xlsxwriter::{ExcelDateTime, Format, Formula, Workbook, Worksheet};
use tilbury_client::payment_file::{PaymentRow, ReadOptions, read_payment_file};
use tilbury_types::{Amount, AssetId, AssetRecord, Reference, ShortBytes};

use crate::mock_chain::get_address;

/// Reads a workbook whose table has its header in row 3 from column B, and one recipient in row 5.
fn read_workbook(
    decimals: u8,
    fill_sheets: impl FnOnce(&mut Worksheet, &mut Worksheet),
) -> Result<Vec<PaymentRow>, String> {
    let (mut workbook, mut sheet, mut other_sheet) = (Workbook::new(), Worksheet::new(), Worksheet::new());
    sheet.write(0, 0, "Payroll, \"January\"").unwrap().write_row(2, 1, ["Recipient", "Amount", "Reference"]).unwrap();
    sheet.write(4, 1, get_address(1).to_string()).unwrap();
    fill_sheets(&mut sheet, &mut other_sheet);
    workbook.push_worksheet(other_sheet);
    workbook.push_worksheet(sheet);
    let assets =
        [AssetRecord { code: "USD".into(), decimals, supply: Amount(0), fee: Amount(0), issuer: get_address(0) }];
    let options = ReadOptions { default_asset: Some(AssetId(0)), decimal_separator: None };
    let result = read_payment_file(&workbook.save_to_buffer().unwrap()[..], &assets, options);
    result.map(|file| file.rows).map_err(|error| error.to_string())
}

#[test]
fn numbers_have_their_displayed_value_and_rows_keep_their_numbers() {
    for (decimals, number, expected) in
        [(2, 0.1 + 0.2, 30), (2, 1250.0, 125_000), (3, 1.125, 1125), (0, 999_999_999_999_999.0, 999_999_999_999_999)]
    {
        let rows = read_workbook(decimals, |sheet, _| _ = sheet.write_row(4, 2, [number, 1001.0]).unwrap()).unwrap();
        let reference = Reference::Invoice(ShortBytes::new(b"1001").unwrap());
        let PaymentRow { line_number, transfer } = &rows[0];
        assert_eq!((rows.len(), *line_number, transfer.amount.0, &transfer.reference), (1, 5, expected, &reference));
    }
    let rows = read_workbook(2, |sheet, _| _ = sheet.write(4, 2, Formula::new("=5*2.5").set_result("12.5")).unwrap());
    assert_eq!(rows.unwrap()[0].transfer.amount, Amount(1250));
}

#[test]
fn refuses_what_it_would_have_to_guess() {
    type FillSheets = fn(&mut Worksheet, &mut Worksheet);
    let cases: [(FillSheets, &str); 5] = [
        (|sheet, _| _ = sheet.write(4, 2, 1.125), "more than the 2 decimal places"),
        (
            |sheet, _| _ = sheet.write_row(4, 2, [1.0, 1234567890123456.0]),
            "line 5 has a number with more than 15 digits",
        ),
        (|sheet, _| _ = sheet.write(4, 2, Formula::new("=1/0").set_result("#DIV/0!")), "#DIV/0!"),
        (|_, other| _ = other.write(0, 0, "February"), "both have content"),
        (
            |sheet, _| {
                let date = ExcelDateTime::from_ymd(2027, 5, 12).unwrap();
                sheet.write_with_format(4, 2, &date, &Format::new().set_num_format("dd.mm")).unwrap();
            },
            "amount \"2027-05-12\"",
        ),
    ];
    for (fill_sheets, expected) in cases {
        let error = read_workbook(2, fill_sheets).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let error = read_payment_file(&b"PK\x03\x04 cut off"[..], &[], ReadOptions::default()).unwrap_err();
    assert!(error.to_string().starts_with("the file is not a readable .xlsx workbook"), "{error}");
}
