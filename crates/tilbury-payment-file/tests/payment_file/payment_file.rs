use tilbury_payment_file::{
    AmountCellError, DecimalSeparator, Layout, PaymentFile, PaymentFileError, ReadOptions, parse_typed_amount,
    read_payment_file, read_unconfirmed_file,
};
use tilbury_types::{Amount, AssetId, AssetRecord, Lane, Reference, ShortBytes, Transfer};

use tilbury_test_support::mock_chain::{build_transfer, get_address};

pub(crate) const DEFAULT_OPTIONS: ReadOptions =
    ReadOptions { default_asset: Some(AssetId(0)), decimal_separator: None };

pub(crate) fn build_assets() -> [AssetRecord; 4] {
    [("USD", 2), ("KWD", 3), ("NGN", 2), ("JPY", 0)].map(|(code, decimals)| AssetRecord {
        code: code.into(),
        decimals,
        supply: Amount(0),
        fee: Amount(0),
        issuer: get_address(0),
    })
}

fn read_bytes(bytes: &[u8], options: ReadOptions) -> Result<PaymentFile, PaymentFileError> {
    read_payment_file(bytes, &build_assets(), options)
}

/// Replaces each `ADDRESS` in `text` with the address of account 1.
pub(crate) fn fill_addresses(text: &str) -> String {
    text.replace("ADDRESS", &get_address(1).to_string())
}

fn read_transfers(text: &str, options: ReadOptions) -> Result<Vec<Transfer>, String> {
    let file = read_bytes(fill_addresses(text).as_bytes(), options).map_err(|error| error.to_string())?;
    Ok(file.rows.into_iter().map(|row| row.transfer).collect())
}

#[test]
fn spreadsheet_dialects_give_the_same_payments() {
    let expected = vec![build_transfer(123_450, "März"), build_transfer(700, "b")];
    for text in [
        "recipient,amount,reference\nADDRESS,1234.50,März\nADDRESS,7,b",
        "\u{feff}Recipient,Amount,Reference\r\nADDRESS,\"1,234.50\",März\r\n,,\r\n\r\nADDRESS,7.00,b\r\n",
        "sep=;\rTo;AMOUNT;Invoice\rADDRESS;1.234,50;März\rADDRESS;7,00;b\r",
        "Payroll, March\n\nName\tmemo\t Recipient Address \tamount\n\
         Ada\tMärz\t ADDRESS \t$1,234.50\nBo\tb\tADDRESS\t7\nTotal\t\t\t1241.50\n",
        "address|currency|amount|reference\nADDRESS|usd|1 234,50|März\n\
         address|currency|amount|reference\nADDRESS||7 USD|b\n",
        "recipient, amount, reference\nADDRESS, 1234.50, Ma\u{308}rz\nADDRESS, 7, b\n",
    ] {
        let file = read_unconfirmed_file(
            fill_addresses(text).as_bytes(),
            &build_assets(),
            DEFAULT_OPTIONS,
            &Layout::default(),
        );
        let rows = file.unwrap().confirm_totals(&build_assets(), &[(AssetId(0), Amount(124_150))]).unwrap().rows;
        assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.transfer)), expected, "{text}");
    }
    let text = fill_addresses("\u{feff}name\tto\tamount\tmemo\r\nA\tADDRESS\t1234.5\tMärz\r\n");
    let file =
        read_bytes(&text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>(), DEFAULT_OPTIONS).unwrap();
    assert_eq!((&file.rows[0].transfer, file.ignored_columns), (&expected[0], vec!["name".into()]));
}

#[test]
fn reads_every_column() {
    let transfers =
        read_transfers("to,amount,asset,lane,partner_address\nADDRESS,0.125,KWD,7,DE-1\n", ReadOptions::default());
    let reference = Reference::PartnerAddress(ShortBytes::new(b"DE-1").unwrap());
    assert_eq!(
        transfers,
        Ok(vec![Transfer { lane: Lane(7), asset: AssetId(1), reference, ..build_transfer(125, "") }])
    );
}

#[test]
fn ambiguous_amount_takes_its_separator_from_the_file_or_an_option() {
    let read_amounts = |rows: &str, decimal_separator| {
        let transfers =
            read_transfers(&format!("to;amount\n{rows}"), ReadOptions { decimal_separator, ..DEFAULT_OPTIONS });
        transfers.map(|transfers| transfers.iter().map(|transfer| transfer.amount.0).collect::<Vec<_>>())
    };
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;3,50", None), Ok(vec![120_000, 350]));
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;0.500", None), Ok(vec![120, 50]));
    assert_eq!(read_amounts("ADDRESS;1.200", Some(DecimalSeparator::Comma)), Ok(vec![120_000]));
    let expected = "the file has invalid rows, and nothing was sent:\n  line 2: amount \"1.200\" is ambiguous, \
                    because its separator can mark thousands or decimals; set --decimal-separator";
    assert_eq!(read_amounts("ADDRESS;1.200", None), Err(expected.into()));
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;3.50", None), Err(expected.into()));
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;3,50\nADDRESS;3.50", None), Err(expected.into()));
}

#[test]
fn reports_every_problem_with_its_line() {
    let text = "Title\r\nto,amount,asset,lane,memo,refund\r\nADDRESS,1\r\n\r\n\r\n,-1,,256,ADDRESS\r\nADDRESS,1,XYZ\r\n\
                ADDRESS,1,,,a,b\r\nADDRESS,1,234.50,USD,0,a,\r\nADDRESS,0.001\r\nADDRESS,1,,,\"a\r\nADDRESS,1\r\n";
    let expected = "the file has invalid rows, and nothing was sent:
  line 6: recipient is missing
  line 6: amount \"-1\" is not a positive decimal amount of USD
  line 6: lane \"256\" is not an integer below 256
  line 7: asset \"XYZ\" is not an asset of this chain
  line 8: only one of reference, partner_address and refund can be set
  line 9: the row has 7 cells, but the header has 6; quote cells that contain the delimiter
  line 10: amount \"0.001\" has more than the 2 decimal places of USD
  line 11: a quotation mark is not closed, so a cell contains the following rows";
    assert_eq!(read_transfers(text, DEFAULT_OPTIONS), Err(expected.into()));
}

#[test]
fn refuses_files_without_a_usable_table() {
    let find_error = |text: &str| read_bytes(fill_addresses(text).as_bytes(), DEFAULT_OPTIONS).unwrap_err();
    assert!(matches!(find_error(""), PaymentFileError::MissingHeader));
    assert!(matches!(find_error("ADDRESS,1\n"), PaymentFileError::MissingHeader));
    assert!(matches!(find_error("to,amount\n"), PaymentFileError::NoRows));
    assert!(matches!(find_error("to,amount,Amount\nADDRESS,1,2\n"), PaymentFileError::DuplicateColumn(..)));
    assert!(matches!(find_error(&format!("to,amount\n{}", "a\n".repeat(500_001))), PaymentFileError::TooLarge));
    let error =
        read_bytes(&[fill_addresses("to,amount,memo\nADDRESS,1,M").as_bytes(), b"\xe4rz"].concat(), DEFAULT_OPTIONS);
    assert!(error.unwrap_err().to_string().ends_with("is not UTF-8; save the file as CSV UTF-8"));
}

fn read_amounts(text: &str) -> Result<Vec<u64>, String> {
    let transfers = read_transfers(text, DEFAULT_OPTIONS);
    let to_problems = |error: String| error.replace("the file has invalid rows, and nothing was sent:\n  ", "");
    Ok(transfers.map_err(to_problems)?.iter().map(|transfer| transfer.amount.0).collect())
}

fn read_without_column(text: &str, ignored_name: &str) -> Result<PaymentFile, PaymentFileError> {
    let layout = Layout { ignored_names: vec![ignored_name.into()], ..Layout::default() };
    read_unconfirmed_file(text.as_bytes(), &build_assets(), DEFAULT_OPTIONS, &layout)?
        .confirm_totals(&build_assets(), &[])
}

#[track_caller]
fn assert_refused(text: &str, expected_start: &str) {
    let result = read_amounts(text);
    assert!(result.as_ref().is_err_and(|error| error.starts_with(expected_start)), "{text}: {result:?}");
}

#[test]
fn uses_the_column_names_of_bank_exports() {
    let text = "Recipient,Amount,Currency Code,Payment Reference,Partner Account\n\
                ADDRESS,250000.00,NGN,INV-1,\nADDRESS,1,USD,,DE-1\n";
    let reference = Reference::PartnerAddress(ShortBytes::new(b"DE-1").unwrap());
    let expected = vec![
        Transfer { asset: AssetId(2), ..build_transfer(25_000_000, "INV-1") },
        Transfer { reference, ..build_transfer(100, "") },
    ];
    assert_eq!(read_transfers(text, DEFAULT_OPTIONS), Ok(expected));
}

#[test]
fn refuses_a_column_or_title_that_may_change_a_payment() {
    assert_refused(
        "to,amount,Währung\nADDRESS,1,\nADDRESS,1,NGN\n",
        "column 3, \"Währung\", has the value \"NGN\" in line 3",
    );
    assert_refused("to,amount,Status\nADDRESS,1,on hold\n", "column 3, \"Status\"");
    assert_refused("to,amount,\nADDRESS,1,x\n", "column 3, \"\"");
    assert_refused("to,amount,note\nADDRESS,1,NGN\n", "column 3, \"note\"");
    assert_refused(&format!("payee,to,amount\n{},ADDRESS,1\n", get_address(2)), "column 1, \"payee\"");
    assert_refused("Amounts in NGN\nto,amount\nADDRESS,1\n", "line 3: a title shows the amount with \"NGN\"");
    assert_refused("ADDRESS,5\nto,amount\nADDRESS,1\n", "line 1: a payment is above the header");
    assert_eq!(read_amounts(",Employee ID,to,amount,\n0,E-1,ADDRESS,1,\n"), Ok(vec![100]));
    let text = fill_addresses("to,amount,Gross Pay\nADDRESS,1,2.00\n");
    let file = read_without_column(&text, "gross pay");
    assert_eq!(file.unwrap().ignored_columns, ["Gross Pay"]);
    let text = fill_addresses("to,amount,Memo\nADDRESS,1,private\n");
    let file = read_without_column(&text, "memo");
    assert_eq!(file.unwrap().rows[0].transfer.reference, Reference::None);
    assert_refused("to,amount,note\nADDRESS,1,€\n", "column 3, \"note\", has the value \"€\"");
    assert_refused("to,amount,reference\nADDRESS,1,#N/A\n", "line 2: reference \"#N/A\" is the error of a formula");
    assert_eq!(read_amounts("to,Amount$\nADDRESS,1\n"), Ok(vec![100]));
}

#[test]
fn total_must_equal_the_sum_of_its_section_or_of_the_file() {
    let expected = "line 4: the total is 4.00 USD, but the payments add up to 3.00 USD";
    assert_refused("to,amount\nADDRESS,1\nADDRESS,2\nTotal,4\n", expected);
    assert_refused("to,amount\nTotal,4\nADDRESS,1\n", "line 2: the total is 4.00 USD, but the payments add up to 1.00");
    assert_refused("to,amount,note\nADDRESS,1,\n,5,total\n", "line 3: the total is 5.00 USD");
    assert_refused("to,amount,note\nADDRESS,1,\nTotal,,9\n", "line 3: the amount of the total is missing");
    assert_refused("to,amount,asset\nADDRESS,1,USD\nADDRESS,2,NGN\nTotal,3,\n", "line 4: the asset of the total is");
    let sections = "to,amount\nADDRESS,1\nADDRESS,2\nSubtotal,3\nADDRESS,4\nSubtotal,4\nGrand Total,7\n";
    assert_refused(&sections.replace("Total,7", "Total,4"), "line 7: the total is 4.00 USD");
    assert_eq!(read_amounts(sections), Ok(vec![100, 200, 400]));
    assert_eq!(
        read_amounts("to,amount,asset\nADDRESS,1,USD\nADDRESS,2,JPY\nTotal,1,USD\nTotal,2,JPY\n"),
        Ok(vec![100, 2])
    );
}

#[test]
fn refuses_an_amount_that_an_unquoted_comma_may_have_split() {
    for rows in ["ADDRESS,1,234.50", "ADDRESS,125,000\nADDRESS,1,a", "ADDRESS,1,500", "ADDRESS,12,50\nADDRESS,1"] {
        assert_refused(&format!("recipient,amount,reference\n{rows}\n"), "line 2: amount \"1");
    }
    for rows in ["ADDRESS,\"1\",234.50", "ADDRESS,1.00,500", "ADDRESS,1, 500", "ADDRESS,1,500\nADDRESS,1,INV-2"] {
        assert_eq!(read_amounts(&format!("recipient,amount,reference\n{rows}\n")).unwrap()[0], 100, "{rows}");
    }
}

#[test]
fn reads_grouped_amounts_without_decimals_and_local_symbols() {
    let text = "to,amount,asset\nADDRESS,\"125,000\",JPY\n";
    assert_eq!(read_amounts(text), Ok(vec![125_000]));
    assert_eq!(read_amounts("to,amount,asset\nADDRESS,\"₦1,500.00\",NGN\n"), Ok(vec![150_000]));
    assert_refused("to,amount\nADDRESS,₦15\n", "line 2: amount \"₦15\" is not a positive decimal amount of USD");
    assert_refused("to,amount,asset\nADDRESS,1.000,JPY\n", "line 2: amount \"1.000\" is ambiguous");
    let [dollar, dinar, _, yen] = build_assets();
    assert_eq!(parse_typed_amount("1.000", &yen), Err(AmountCellError::AmbiguousArgument(0)));
    assert_eq!(parse_typed_amount("1.000", &dollar), Err(AmountCellError::AmbiguousArgument(2)));
    assert_eq!(parse_typed_amount("1,250", &dinar), Err(AmountCellError::AmbiguousArgument(3)));
    assert_eq!(parse_typed_amount("1.250", &dinar), Ok(Amount(1250)));
    assert_eq!(parse_typed_amount("125,000", &yen), Ok(Amount(125_000)));
}

#[test]
fn quotation_marks_never_hide_a_row_or_alter_a_cell() {
    let swallowed_row = "line 3: a quotation mark is not closed, so a cell contains the following rows";
    assert_refused("to,amount,note\nADDRESS,1,a\nADDRESS,2,\"\nADDRESS,3,\"\nADDRESS,4,b\n", swallowed_row);
    assert_refused("note,to,amount\na,ADDRESS,1\n\",ADDRESS,2\n\",ADDRESS,3\n", swallowed_row);
    assert_refused("to,amount,note\nADDRESS,1,a\nADDRESS,2,\"\nADDRESS,3,\n", swallowed_row);
    assert_refused("to,amount,\"note\nADDRESS,1,a\"\nADDRESS,2,b\n", "line 1: a quotation mark is not closed");
    for cell in ["\"say \"hi\" now\"", "\"a\"b", "\"open", " \"a\""] {
        assert_refused(&format!("to,amount,memo\nADDRESS,1,{cell}"), "line 2: a quotation mark is not closed, or is");
    }
    let text = "name,to,amount,memo\n\"A\nB\",ADDRESS,1,\"say \"\"hi\"\"\" \nC,ADDRESS,2,5\" disk\n";
    let expected = vec![build_transfer(100, "say \"hi\""), build_transfer(200, "5\" disk")];
    assert_eq!(read_transfers(text, DEFAULT_OPTIONS), Ok(expected));
}

#[test]
fn refuses_a_small_order_recipient() {
    let address = tilbury_types::Address([0; 32]);
    assert_refused(
        &format!("to,amount\n{address},1\n"),
        &format!("line 2: recipient \"{address}\" is a small-order key"),
    );
}

#[test]
fn error_of_any_spreadsheet_is_no_reference() {
    for cell in ["#ERROR!", "#SPILL!", "#NV", "#¿NOMBRE?", "Err:502", "########"] {
        assert_refused(
            &format!("to,amount,ref\nADDRESS,1,{cell}\n"),
            &format!("line 2: reference {cell:?} is the error"),
        );
    }
    assert_eq!(read_amounts("to,amount,ref\nADDRESS,1,#A1042\n"), Ok(vec![100]));
}

#[test]
fn currency_sign_in_another_encoding_is_not_dropped() {
    let read_text = |text: &str| {
        let text = fill_addresses(text);
        read_bytes(&encoding_rs::WINDOWS_1252.encode(&text).0, DEFAULT_OPTIONS)
    };
    for text in ["to,Amount (€)\nADDRESS,1", "Payroll (£)\nto,amount\nADDRESS,1", "to,amount,note\nADDRESS,1,€"] {
        assert!(read_text(text).is_err(), "{text}");
    }
    assert!(read_text("name,to,amount\nJosé,ADDRESS,1").is_ok());
}

#[test]
fn partner_address_that_a_spreadsheet_has_rounded_is_refused() {
    for cell in ["2.54712E+11", "2,54712e+11"] {
        assert_refused(&format!("to;amount;partner_address\nADDRESS;1;{cell}\n"), "line 2: partner_address");
    }
    assert_eq!(read_amounts("to,amount,partner_address\nADDRESS,1,254712345678\nADDRESS,1,12E45\n"), Ok(vec![100; 2]));
}

#[test]
fn split_amount_is_refused_with_a_currency_or_one_decimal_place() {
    for amount in ["1,250 USD", "12,50 $", "12,5"] {
        assert_refused(&format!("to,amount,note\nADDRESS,{amount}\n"), "line 2: amount \"1");
    }
    assert_eq!(read_amounts("to,amount,reference\nADDRESS,12,5\n"), Ok(vec![1200]));
    let text = "asset,to,amount,note\nUSD,ADDRESS,12,250 bricks\n";
    assert_eq!(crate::control_total::confirm_text(text, &[], &[1200]), Ok(vec![1200]));
}

#[test]
fn payment_above_the_header_is_refused_in_any_column() {
    assert_refused("Ada,5.00,ADDRESS\nto,amount\nADDRESS,1\n", "line 1: a payment is above the header");
    assert_eq!(
        crate::control_total::confirm_text("Sender,ADDRESS,2027-01-08\nto,amount\nADDRESS,1\n", &[], &[100]),
        Ok(vec![100])
    );
}

#[test]
fn point_of_an_abbreviation_is_no_decimal_point() {
    let shilling = AssetRecord { code: "KES".into(), ..build_assets()[0].clone() };
    for text in ["Ksh.500", "Ksh.50", "KES.25000", "Ksh .50", "KSh,50"] {
        let error = parse_typed_amount(text, &shilling).unwrap_err().to_string();
        assert!(error.contains("abbreviation"), "{text}: {error}");
    }
    assert_eq!(parse_typed_amount("Ksh0.50", &shilling), Ok(Amount(50)));
    assert_eq!(read_amounts("to,amount\nADDRESS,$.50\n"), Ok(vec![50]));
    assert_refused("to,amount\nADDRESS,USD.500\n", "line 2: amount \"USD.500\" has a separator");
}

#[test]
fn other_amounts_decide_a_separator_only_if_they_have_the_same_notation() {
    for rows in [
        "ADDRESS;$25,000;USD\nADDRESS;12,50;NGN",
        "ADDRESS;25,000;USD\nADDRESS;12,50;USD",
        "ADDRESS;25.000;JPY\nADDRESS;12.50;USD",
        "ADDRESS;1.500;KWD\nADDRESS;12,50;NGN",
    ] {
        let result = read_amounts(&format!("to;amount;asset\n{rows}"));
        assert!(result.as_ref().is_err_and(|error| error.contains("is ambiguous")), "{rows}: {result:?}");
    }
    for (rows, expected) in [
        ("ADDRESS;1,500;NGN\nADDRESS;12.50;USD", 150_000),
        ("ADDRESS;1,500;USD\nADDRESS;12.50;USD\nADDRESS;12,50;NGN", 150_000),
        ("ADDRESS;1.200;USD\nADDRESS;0.500;USD", 120),
        ("ADDRESS;1.500;KWD\nADDRESS;2.5;KWD", 1500),
    ] {
        assert_eq!(read_amounts(&format!("to;amount;asset\n{rows}")).map(|it| it[0]), Ok(expected), "{rows}");
    }
}

#[test]
fn text_formula_has_the_value_that_a_spreadsheet_shows() {
    let reference = Reference::PartnerAddress(ShortBytes::new(b"0012345678").unwrap());
    for cell in [r#"="0012345678""#, r#""=""0012345678""""#] {
        let transfers = read_transfers(&format!("to,amount,partner_address\nADDRESS,1,{cell}\n"), DEFAULT_OPTIONS);
        assert_eq!(transfers.unwrap()[0].reference, reference, "{cell}");
    }
    for cell in ["=B2&C2", "'0012345678", r#"="00"&"12""#] {
        assert_refused(&format!("to,amount,partner_address\nADDRESS,1,{cell}\n"), "line 2: partner_address");
    }
}

#[test]
fn note_needs_a_control_total_although_its_row_has_an_asset() {
    assert_refused("to,amount,asset,note\nADDRESS,9,USD,\nADDRESS,70,USD,DO NOT PAY\n", "column 4, \"note\"");
    assert_refused(",to,amount\nDO NOT PAY,ADDRESS,9\n", "column 1");
    assert_eq!(read_amounts("to,amount,asset,note\nADDRESS,9,USD,\n"), Ok(vec![900]));
}
