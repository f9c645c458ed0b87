//! Payment files in the .xlsx format.

use rust_xlsxwriter::{ConditionalFormatFormula, ExcelDateTime, Format, Formula, Workbook, Worksheet};
use tilbury_payment_file::{
    Layout, PaymentFileError, PaymentRow, ReadOptions, UnconfirmedFile, Uninterpreted, read_payment_file,
    read_unconfirmed_file,
};
use tilbury_types::{Amount, AssetId, AssetRecord, Reference, ShortBytes};

use tilbury_test_support::mock_chain::get_address;

/// Reads a workbook whose table has its header in row 3 from column B, and one recipient in row 5.
fn read_sheet(
    decimals: u8,
    sheet_name: Option<&str>,
    fill_sheets: impl FnOnce(&mut Worksheet, &mut Worksheet),
) -> Result<UnconfirmedFile, PaymentFileError> {
    let (mut workbook, mut sheet, mut other_sheet) = (Workbook::new(), Worksheet::new(), Worksheet::new());
    sheet.write(0, 0, "Payroll, \"January\"").unwrap().write_row(2, 1, ["Recipient", "Amount", "Reference"]).unwrap();
    sheet.write(4, 1, get_address(1).to_string()).unwrap();
    fill_sheets(&mut sheet, &mut other_sheet);
    workbook.push_worksheet(other_sheet);
    workbook.push_worksheet(sheet);
    let assets =
        [AssetRecord { code: "USD".into(), decimals, supply: Amount(0), fee: Amount(0), issuer: get_address(0) }];
    let options = ReadOptions { default_asset: Some(AssetId(0)), decimal_separator: None };
    let layout = Layout { sheet_name: sheet_name.map(String::from), ..Layout::default() };
    read_unconfirmed_file(&workbook.save_to_buffer().unwrap()[..], &assets, options, &layout)
}

fn read_workbook(
    decimals: u8,
    fill_sheets: impl FnOnce(&mut Worksheet, &mut Worksheet),
) -> Result<Vec<PaymentRow>, String> {
    Ok(read_sheet(decimals, None, fill_sheets).map_err(|error| error.to_string())?.skip_confirmation().rows)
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
            "line 5: reference \"1234567890123460\" is a number with more than 15 digits",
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

#[test]
fn numeric_reference_keeps_its_digits() {
    let rows = read_workbook(2, |sheet, _| _ = sheet.write_row(4, 2, [99.5, 2027.001]).unwrap()).unwrap();
    assert_eq!(rows[0].transfer.reference, Reference::Invoice(ShortBytes::new(b"2027.001").unwrap()));
}

#[test]
fn number_does_not_decide_the_separator_of_text() {
    let read_amounts = |other_text: &str| {
        let fill_sheet = |sheet: &mut Worksheet, _: &mut Worksheet| {
            sheet.write_column(5, 1, [1, 1].map(|index| get_address(index).to_string())).unwrap();
            sheet.write(4, 2, 12.5).unwrap().write_column(5, 2, ["1.250", other_text]).unwrap();
        };
        read_workbook(2, fill_sheet).map(|rows| rows.iter().map(|row| row.transfer.amount.0).collect::<Vec<_>>())
    };
    assert!(read_amounts("7").unwrap_err().contains("line 6: amount \"1.250\" is ambiguous"));
    assert_eq!(read_amounts("7,50"), Ok(vec![1250, 125_000, 750]));
}

#[test]
fn number_format_must_not_change_the_meaning_of_a_cell() {
    for (column_index, format_code, expected_error) in [
        (2, "\"$\"#,##0.00", None),
        (2, "#,##0.00 [$USD]", None),
        (2, r"#,##0.00\ [$€-407]", Some("the number format shows the amount with \"€\"")),
        (2, "0.00 \"CHF\"", Some("with \"CHF\"")),
        (2, "[$$-409]0.00", None),
        (2, "[$$-80A]0.00", Some("with \"MXN\"")),
        (2, "[$$-1409]0.00", Some("with \"foreign$\"")),
        (2, "0%", Some("with \"%\"")),
        (3, "000", None),
        (3, "#,##0", None),
        (3, "00000", Some("shows other digits or text")),
        (3, "0.00", Some("shows other digits or text")),
        (3, r"0\-00", Some("shows other digits or text")),
        (3, r"\+0", Some("shows other digits or text")),
        (2, r"0\.00", Some("at another scale")),
        (2, "#,##0.00,", Some("at another scale")),
    ] {
        let result = read_workbook(2, |sheet, _| {
            let format = Format::new().set_num_format(format_code);
            sheet.write(4, 2, 1).unwrap().write_with_format(4, column_index, 123, &format).unwrap();
        });
        match (result, expected_error) {
            (Ok(_), None) => {}
            (Err(error), Some(expected)) if error.contains(expected) => {}
            (result, _) => panic!("{format_code}: {result:?}"),
        }
    }
}

#[test]
fn refuses_cells_whose_value_is_not_stored_in_them() {
    type FillSheets = fn(&mut Worksheet, &mut Worksheet);
    let cases: [(FillSheets, &str); 5] = [
        (|sheet, _| _ = sheet.merge_range(4, 3, 5, 3, "INV-1", &Format::new()).unwrap(), "line 6: reference is merged"),
        (|sheet, _| _ = sheet.write(5, 3, Formula::new("=D5")).unwrap(), "line 6: reference is a formula that is not"),
        (|sheet, _| _ = sheet.write(6, 1, Formula::new("=B5")).unwrap(), "line 7: recipient is a formula that is not"),
        (
            |sheet, _| _ = sheet.write(5, 3, Formula::new("=NA()").set_result("#N/A")).unwrap(),
            "is the error of a formula",
        ),
        (|sheet, _| _ = sheet.write(2, 2, "Amount (€)").unwrap(), "the header shows the amount with \"€\""),
    ];
    for (fill_sheets, expected) in cases {
        let result = read_workbook(2, |sheet, other_sheet| {
            sheet.write(5, 1, get_address(2).to_string()).unwrap().write_column(4, 2, [1, 2]).unwrap();
            fill_sheets(sheet, other_sheet);
        });
        assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{expected}: {result:?}");
    }
}

#[test]
fn literal_zeros_of_a_number_format_are_not_ignored() {
    // The number 5 is displayed as 5,000 and as 5000.
    for format_code in [r#"#,##0",000""#, r"0\0\0\0"] {
        let format = Format::new().set_num_format(format_code);
        let result = read_workbook(2, |sheet, _| _ = sheet.write_with_format(4, 2, 5, &format).unwrap());
        let is_misread = result.is_ok_and(|rows| rows[0].transfer.amount != Amount(500_000));
        assert!(!is_misread, "{format_code}");
    }
}

#[test]
fn date_or_text_is_a_reference_only_if_its_format_shows_all_of_it_and_no_more() {
    let date = ExcelDateTime::from_ymd(2027, 1, 1).unwrap();
    for (format, is_date, is_accepted) in [
        (Format::new().set_num_format("dd.mm.yyyy;@"), true, true),
        (Format::new().set_num_format_index(14), true, true),
        (Format::new().set_num_format_index(17), true, false),
        (Format::new().set_num_format_index(20), true, false),
        (Format::new().set_num_format("yyyy-mm"), true, false),
        (Format::new().set_num_format("yyyy-mm-dd hh:mm"), true, false),
        (Format::new().set_num_format("@"), false, true),
        (Format::new().set_num_format(r#"_-* #,##0.00_-;\-* #,##0.00_-;_-* "-"??_-;_-@_-"#), false, true),
        (Format::new().set_num_format(r#""INV-"@"#), false, false),
    ] {
        let result = read_workbook(2, |sheet, _| {
            sheet.write(4, 2, 1).unwrap();
            if is_date {
                sheet.write_with_format(4, 3, &date, &format)
            } else {
                sheet.write_with_format(4, 3, "17", &format)
            }
            .unwrap();
        });
        assert_eq!(result.is_ok(), is_accepted, "{format:?}: {result:?}");
    }
}

#[test]
fn selected_sheet_is_read_and_needs_a_total() {
    let fill_sheets = |sheet: &mut Worksheet, other_sheet: &mut Worksheet| {
        sheet.set_name("R&D EUR").unwrap().clear_cell(0, 0).write(4, 2, 1).unwrap();
        other_sheet.set_name("Notes").unwrap().write(4, 0, "Checked").unwrap().set_row_hidden(4).unwrap();
    };
    let file = read_sheet(2, Some("r&d eur"), fill_sheets).unwrap();
    assert_eq!(file.get_uninterpreted(), [Uninterpreted::Workbook]);
    assert_eq!(file.skip_confirmation().rows[0].transfer.amount, Amount(100));
    let error = read_sheet(2, Some("May"), fill_sheets).unwrap_err().to_string();
    assert_eq!(error, r#"the file has no sheet "May"; its sheets are ["Notes", "R&D EUR"]"#);
}

#[test]
fn hidden_or_struck_payment_is_refused_by_its_line() {
    type ExcludeRow = fn(&mut Worksheet);
    let cases: [(ExcludeRow, &str); 3] = [
        (|sheet| _ = sheet.set_row_hidden(5).unwrap(), "line 6: the row is hidden"),
        (|sheet| _ = sheet.group_rows_collapsed(5, 6).unwrap(), "line 6: the row is hidden"),
        (
            |sheet| _ = sheet.set_cell_format(5, 2, &Format::new().set_font_strikethrough()).unwrap(),
            "line 6: amount is struck out",
        ),
    ];
    for (exclude_row, expected) in cases {
        let result = read_workbook(2, |sheet, _| {
            exclude_row(sheet.write(5, 1, get_address(2).to_string()).unwrap().write_column(4, 2, [1, 2]).unwrap());
        });
        assert!(
            result.as_ref().is_err_and(|error| error.contains(expected) && !error.contains("line 5")),
            "{result:?}"
        );
    }
}

#[test]
fn long_number_in_another_column_and_merged_footer_are_skipped() {
    let rows = read_workbook(2, |sheet, _| {
        sheet.write(2, 0, "Bank account").unwrap().write(4, 0, 1234567890123456.0).unwrap();
        sheet.write_column(4, 2, [3, 3]).unwrap().merge_range(5, 0, 5, 1, "Summe", &Format::new()).unwrap();
    });
    assert_eq!(rows.map(|rows| rows.len()), Ok(1));
}

#[test]
fn total_whose_format_shows_another_currency_is_refused() {
    let [result, dollar_result] = ["0.00 [$€-407]", "[$$-409]0.00"].map(|format_code| {
        read_workbook(2, |sheet, _| {
            sheet.write(4, 2, 3).unwrap().write(5, 1, "Total").unwrap();
            sheet.write_with_format(5, 2, 3, &Format::new().set_num_format(format_code)).unwrap();
        })
    });
    assert!(result.unwrap_err().contains("line 6: the number format shows the amount with \"€\""));
    assert_eq!(dollar_result.unwrap().len(), 1);
}

#[test]
fn error_of_binary_arithmetic_is_no_fraction_of_a_base_unit() {
    for (number, expected) in [(4321.10 - 4233.33, 8777), (9_000_000.1 - 9_000_000.0, 10)] {
        let rows = read_workbook(2, |sheet, _| {
            sheet.write_column(4, 2, [number; 2]).unwrap().write(5, 1, "Total").unwrap();
        });
        assert_eq!(rows.map(|rows| rows[0].transfer.amount.0), Ok(expected));
    }
}

#[test]
fn strikethrough_in_rich_text_or_in_a_conditional_format_is_refused() {
    let address = get_address(1).to_string();
    for (format, is_struck) in [(Format::new().set_font_strikethrough(), true), (Format::new().set_bold(), false)] {
        let result = read_workbook(2, |sheet, _| {
            let runs = [(&format, &address[..9]), (&format, &address[9..])];
            sheet.write(4, 2, 1).unwrap().write_rich_string(4, 1, &runs).unwrap();
        });
        assert_eq!(result.is_err_and(|error| error.contains("line 5: recipient is struck out")), is_struck);
        let rule = ConditionalFormatFormula::new().set_rule("=$E5=\"left\"").set_format(&format);
        for (last_index, has_payment) in [(3, false), (9, true)] {
            let result = read_workbook(2, |sheet, _| {
                sheet.write(4, 2, 1).unwrap().add_conditional_format(3, 0, last_index, 3, &rule).unwrap();
            });
            assert_eq!(result.as_ref().is_err(), is_struck && has_payment, "{result:?}");
        }
    }
}
