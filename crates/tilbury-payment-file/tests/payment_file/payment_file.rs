use tilbury_payment_file::{
    AmountCellError, DecimalSeparator, PaymentFile, PaymentFileError, ReadOptions, parse_typed_amount,
    read_payment_file, read_payment_file_ignoring,
};
use tilbury_types::{Amount, AssetId, AssetRecord, Lane, Reference, ShortBytes, Transfer};

use tilbury_test_support::mock_chain::{build_transfer, get_address};

const DEFAULT_OPTIONS: ReadOptions = ReadOptions { default_asset: Some(AssetId(0)), decimal_separator: None };

fn build_assets() -> [AssetRecord; 4] {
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
fn fill_addresses(text: &str) -> String {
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
        assert_eq!(read_transfers(text, DEFAULT_OPTIONS), Ok(expected.clone()), "{text}");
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
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;3.50", None), Ok(vec![120, 350]));
    assert_eq!(read_amounts("ADDRESS;1.200", Some(DecimalSeparator::Comma)), Ok(vec![120_000]));
    let expected = "the file has invalid rows, and nothing was sent:\n  line 2: amount \"1.200\" is ambiguous, \
                    because its separator can mark thousands or decimals; set --decimal-separator";
    assert_eq!(read_amounts("ADDRESS;1.200", None), Err(expected.into()));
    assert_eq!(read_amounts("ADDRESS;1.200\nADDRESS;3,50\nADDRESS;3.50", None), Err(expected.into()));
}

#[test]
fn reports_every_problem_with_its_line() {
    let text = "Title\r\nto,amount,asset,lane,memo,refund\r\nADDRESS,1\r\n\r\n\r\n,-1,,256\r\nADDRESS,1,XYZ\r\n\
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
    assert_refused("Amounts in NGN\nto,amount\nADDRESS,1\n", "line 1: the title names NGN");
    assert_refused("ADDRESS,5\nto,amount\nADDRESS,1\n", "line 1: a payment is above the header");
    assert_eq!(read_amounts("USD payroll\n,Employee ID,to,amount,Status\n0,E-1,ADDRESS,1,\n"), Ok(vec![100]));
    let text = fill_addresses("to,amount,Gross Pay\nADDRESS,1,2.00\n");
    let file = read_payment_file_ignoring(text.as_bytes(), &build_assets(), DEFAULT_OPTIONS, &["gross pay".into()]);
    assert_eq!(file.unwrap().ignored_columns, ["Gross Pay"]);
    let text = fill_addresses("to,amount,Memo\nADDRESS,1,private\n");
    let file = read_payment_file_ignoring(text.as_bytes(), &build_assets(), DEFAULT_OPTIONS, &["memo".into()]);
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
fn title_may_name_only_the_default_currency() {
    for title in ["(MXN $)", "in NGN (1 = $0.01)", "NGN at the USD rate", "(KSh)", "(CHF)", "(ngn)", "in euros"] {
        assert_refused(&format!("Payroll {title}\nto,amount\nADDRESS,1\n"), "line 1: the title names");
    }
    for title in ["Payroll (USD $)", "Payroll in US dollars", "Sterling & Yen Ltd"] {
        assert_eq!(read_amounts(&format!("{title}\nto,amount\nADDRESS,1\n")), Ok(vec![100]), "{title}");
    }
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
fn title_with_any_spelling_of_another_currency_is_refused() {
    let known_titles = "(Kes)|(Eur)|(gbp)|- Euros|Kshs|K.Sh.|ghs 2027|_eur2027|Cedis|Dirhams|in Złoty|(ALL)|RON|Yen|\
        Brazilian real|in won for March|Schweizer Franken|в рублях|Rs.|(Ft)|\nCurrency,Mad";
    let unknown_titles = "in Canadian dollars|Aussie dollars|en dollars canadiens|Dollars (Canada)|NZ $|(NIS)|in BTC|\
        in euros for Acme Ltd|in Naira For Acme Ltd|in dollars of Canada|\
        (USDT)|PayrollEUR|USDC run|単位：円|en quetzales|(in Bitcoin)|Currency code: quid|\
        Canadian dollar statement|(人民币)|\nWährung: Taler|\nAll amounts in quid|\nCurrency,Bitcoin";
    for title in known_titles.split('|').chain(unknown_titles.split('|')) {
        let result = read_amounts(&format!("Payroll {title}\nto,amount\nADDRESS,1\n"));
        assert!(result.as_ref().is_err_and(|error| error.contains("the title names")), "{title}: {result:?}");
        assert_eq!(
            read_amounts(&format!("Payroll {title}\nto,amount,asset\nADDRESS,1,USD\n")),
            Ok(vec![100]),
            "{title}"
        );
    }
}

#[test]
fn ordinary_title_is_skipped() {
    let titles = "Payroll (final)|Payroll (Jan)|Wages (Q1)|Staff in Nairobi|Acme (Pty) Ltd|Payroll (Engineering)|\
        Bonuses in all departments|Department: All|TOP SELLERS|Prepared by Bob|Approved by,Mark|Real Estate Division|\
        Salaries in U.S. dollars|Payroll in dollars|Payroll ($)|Total: $1,000.00|Currency,usd|Amounts in USD|\
        Invoices paid in March|Payments in May|Euro Car Parts Ltd|Exported 2027-01-08 10:00 (UTC)|Payroll (v2)|\
        Acme ($)|APPROVED BY MARK|10:00 (EST)|PayrollUSD|COPY|\
        Lohnliste März|Nómina de enero|Le Havre|Payroll (US)|Office in Sierra|Plan B|Thousand Oaks branch|sep=,|\
        Acme Europe - supplier run 14|Generated by payroll.example.com|一月工资表|Payroll (HR)|Source: export (all)";
    for title in titles.split('|') {
        assert_eq!(read_amounts(&format!("{title}\nto,amount\nADDRESS,1\n")), Ok(vec![100]), "{title}");
    }
    let options = ReadOptions { default_asset: Some(AssetId(2)), ..DEFAULT_OPTIONS };
    for title in ["Acme Naira payroll", "Amounts in Nigerian naira", "Payroll (Ngn)", "Payroll (₦)"] {
        assert!(read_transfers(&format!("{title}\nto,amount\nADDRESS,1\n"), options).is_ok(), "{title}");
    }
}

#[test]
fn title_that_scales_the_amounts_is_refused() {
    for title in [
        "Amounts in thousands",
        "Payroll (000s)",
        "Thousands of US dollars",
        "in 1,000 USD",
        "in U.S. cents",
        "Payroll $000",
        "Amounts x1000",
        "USD '000",
        "Payouts in cents",
        "(in USD millions)",
    ] {
        assert_refused(&format!("{title}\nto,amount,asset\nADDRESS,1,USD\n"), "line 1: the title's word");
    }
}

#[test]
fn note_that_is_the_name_of_another_currency_is_refused() {
    for note in ["Kes", "euros", "pay in Canadian dollars"] {
        assert_refused(&format!("to,amount,note\nADDRESS,1,{note}\n"), "column 3, \"note\"");
    }
    for cells in ["Naira,dollars", "Kes,Euro trip", "Ada,Bob", "Ada,all", "Ada,B", "Ada,new pen"] {
        assert_eq!(read_amounts(&format!("name,note,to,amount\n{cells},ADDRESS,1\n")), Ok(vec![100]), "{cells}");
    }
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
    assert_eq!(read_amounts("to,amount,note\nADDRESS,12,250 bricks\n"), Ok(vec![1200]));
}

#[test]
fn payment_above_the_header_is_refused_in_any_column() {
    assert_refused("Ada,5.00,ADDRESS\nto,amount\nADDRESS,1\n", "line 1: a payment is above the header");
    assert_eq!(read_amounts("Sender,ADDRESS,2027-01-08\nto,amount\nADDRESS,1\n"), Ok(vec![100]));
}

#[test]
fn currency_inside_a_word_or_before_a_company_is_refused() {
    let titles = "Zahlungen vom Eurokonto|Summat euroina|Pfundbeträge|Löhne Schweizerfranken|Hongkongdollar|ユーロ|\
        Naira Salaries Acme Limited|Naira Löhne Acme GmbH|Euro Payroll Acme Ltd|Acme Sterling Payroll Ltd";
    assert_eq!(list_accepted_titles(titles.split('|').map(String::from), "\nADDRESS,1"), [""; 0]);
    let titles: Vec<_> = "Zahlungen vom Dollarkonto|European staff|San Francisco|Franchise fees|France|Neurology|\
        Compound interest|Eurostar Ltd|Naira Ltd|Frankfurt|Prepared by François"
        .split('|')
        .map(String::from)
        .collect();
    assert_eq!(list_accepted_titles(titles.clone(), "\nADDRESS,1"), titles);
}

#[test]
fn currency_of_another_country_is_refused() {
    let titles = "Salaries as legal tender of Japan|Payroll in the currency of China|Wages in Kenyan currency for May|\
        Payroll (Japanese currency)|Paid as legal tender in the Philippines";
    assert_eq!(list_accepted_titles(titles.split('|').map(String::from), "\nADDRESS,1"), [""; 0]);
    let titles: Vec<_> = "Salaries as legal tender of the United States|Payroll in US currency|Tender of Acme|\
        Currency of Settlement: USD|Multi Currency|Reporting currency: USD|Salaries of Japan"
        .split('|')
        .map(String::from)
        .collect();
    assert_eq!(list_accepted_titles(titles.clone(), "\nADDRESS,1"), titles);
}

#[test]
fn minor_unit_or_standalone_factor_is_refused() {
    let titles = "USD minor units|Payroll (base units)|Smallest currency unit|Lowest USD denomination|USD subunits|\
        Payroll (sats)|Hundredths of a dollar|in k unless stated|Thousand";
    assert_eq!(list_accepted_titles(titles.split('|').map(String::from), ",asset\nADDRESS,1,USD"), [""; 0]);
    assert_refused("to,amount,Mio.\nADDRESS,3,", "line 1: the title's word");
    assert_refused("to,amount,\nADDRESS,3,\nTotal,3,thousand", "line 3: the title's word");
}

#[test]
#[should_panic(expected = "known issue: a currency in the prose of a title is ignored")]
fn known_issue_title_that_implies_a_currency_pays_the_default_asset() {
    let result = read_amounts("Salaries in what the shops of Tokyo accept\nto,amount\nADDRESS,1\n");
    assert!(result.is_err(), "known issue: a currency in the prose of a title is ignored");
}

/// Returns those of `titles` with which a file is accepted whose text continues with `rest` after two column names.
fn list_accepted_titles(titles: impl IntoIterator<Item = String>, rest: &str) -> Vec<String> {
    titles.into_iter().filter(|title| read_amounts(&format!("\"{title}\"\nto,amount{rest}\n")).is_ok()).collect()
}

#[test]
fn title_whose_unit_resembles_an_ordinary_word_is_refused() {
    let titles = [
        "Payroll NZ ($)",
        "Payroll Australia (dollars)",
        "Pagos (miles de USD)",
        "Cifras en miles",
        "Currency: PYUSD",
        "Amounts in ThUSD",
        "Amounts in sats",
        "PAYROLL - LIRA ACCOUNT",
    ];
    let is_accepted = |title: &&str| read_amounts(&format!("{title}\nto,amount\nADDRESS,1\n")).is_ok();
    assert_eq!(titles.into_iter().filter(is_accepted).collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn factor_is_refused_in_any_position_beside_any_currency() {
    let factors =
        "k|K|m|MM|mn|Mio.|bn|thousand|Tsd.|millions|mil|milliers|тыс.|lakh|cents|'000|000s|1000|1,000|1'000|万";
    let layouts = "UNIT FACTOR|FACTOR UNIT|UNITFACTOR|FACTORUNIT|Acme 2027 (UNIT FACTOR)|Acme 2027 FACTOR UNIT|\
        UNIT (FACTOR)|UNIT x FACTOR|Unit: FACTOR UNIT|Total payroll in FACTOR of UNIT|Payroll UNIT FACTOR - January";
    let titles = layouts.split('|').flat_map(|layout| {
        let fill_layout =
            move |unit| factors.split('|').map(move |it| layout.replace("UNIT", unit).replace("FACTOR", it));
        ["USD", "usd", "$", "€", "NGN"].into_iter().flat_map(fill_layout)
    });
    let other_titles = [
        "TEUR",
        "Payroll (000 omitted)",
        "Amounts in 1,000 unless stated",
        "Payroll 2027-01 x1000",
        "Payroll Jan 27 x1000",
        "Total payroll 2027 thousands USD",
        "Summe Januar 2027 Mio. USD",
        "in hundreds of USD",
        "Figures below (USD 1,000)",
        "Salary of each employee ($1,000)",
        "Each unit = 1,000 USD",
        "Units of USD 1,000 each",
        "Amounts below USD 1,000",
        "Payments below: USD 1,000",
        "Bonus in USD 1,000 each",
        "Bonus USD 1,000 each point",
        "Total 2027k USD",
        "Carried over USD 1,000",
        "Table below USD 1,000",
        "Stipends $1,000",
        "Summe KW 12 Tsd. USD",
        "Total Q1 Mio. USD",
        "Payroll Jan 27 x 1000 USD",
        "Amounts × 100",
        "Scale: 1000",
        "Payroll (mn)",
        "单位：万元",
        "Mio. US-Dollar",
    ];
    assert_eq!(list_accepted_titles(titles.chain(other_titles.map(String::from)), ",asset\nADDRESS,1,USD"), [""; 0]);
}

#[test]
fn factor_that_resembles_a_total_or_a_row_count_is_refused() {
    let titles = "Total payroll (USD 1,000)|Supplier balances ($1,000)|Total payroll, in units of 1,000 USD|\
        Payroll totals, unit: 1,000 USD|Week: 12 x 1000 USD|Due: 31.01 x 1000 USD|Unit: USD 1 million|Amounts in 1k USD|\
        Unit: 10,000 USD|Amounts in 100s|in 100 USD|in $1 million|USD 1000 Fee Schedule|USD 1,000 grant budget|\
        Total payroll (USD 1,000 units)|Total payroll (all figures: USD 1,000)|Suppliers (USD 1,000, closing balance)";
    assert_eq!(list_accepted_titles(titles.split('|').map(String::from), ",asset\nADDRESS,1,USD"), [""; 0]);
    let titles: Vec<_> = "Total to pay: USD 1,000|Payroll (USD 1,000 in total)|Total is 100 USD|Unit: 100|\
        Unit 4, total 1,000 USD|Staff: 12 x 100 USD|Due in 10 days|Unit 1M|Total (net): USD 1,000"
        .split('|')
        .map(String::from)
        .collect();
    assert_eq!(list_accepted_titles(titles.clone(), "\nADDRESS,1"), titles);
}

#[test]
fn bracket_after_a_column_name_is_a_unit_unless_it_describes_that_column() {
    for name in [
        "Salary (kr)",
        "Salary (RM)",
        "Net (Kč)",
        "Net (Fr.)",
        "Net (in quid)",
        "Bank (NIS)",
        "Net (m/week)",
        "Net (K/M)",
        "Gehalt (m/w/d) in Tsd. USD",
        "Salary (m/f) (GBP)",
        "Salary (M/F in USD '000)",
    ] {
        assert_refused(&format!("to,amount,{name}\nADDRESS,3,"), "line 1: the title");
    }
    let names = "Approved (yes/no)|Bank (BIC)|Month (MMM-YY)|Staff (FTE)|Distance (km)|Sex (F/M)|Entry (D/C)|\
        Risk (R/A/G)|Language (FR)|Area (ft)|Geschlecht (m/w/d)|Gender (M/F/Other)|Gender (M/F)*|Sex (m/w/divers)";
    for name in names.split('|') {
        assert_eq!(read_amounts(&format!("to,amount,{name}\nADDRESS,3,")), Ok(vec![300]), "{name}");
    }
}

#[test]
fn amount_or_name_beside_a_currency_is_no_factor() {
    let titles: Vec<_> = "Total: 25,000 USD|Total: USD 1,000|Total 1.2 million USD|Budget USD 5k|Bonus $100|USD M-Pesa payouts|\
        H&M USD payroll|3M USD payroll|January 8th USD|Plan B (USD)|Cost center 1000 (USD)|Stipends: 12 x 100 USD|\
        Mileage (miles)|Approved by Mark M|Saint Paul, MN|Acme USD disbursements|Date format dd/mm/yyyy|Run 1000|千葉支店|\
        Exported 2027-01-08T10:00:00.000Z|Office in Mill Valley|Account 000123 USD|Ms Smith|Ahmed bin Ali|Mt Kenya USD"
        .split('|')
        .map(String::from)
        .collect();
    assert_eq!(list_accepted_titles(titles.clone(), "\nADDRESS,1"), titles);
}

#[test]
fn round_amount_that_adjacent_words_identify_is_no_factor() {
    let titles: Vec<_> =
        "Bonus USD 1,000 each|Stipends: $1,000 each (May)|Payments below 1000 USD|Refunds up to $1,000|\
        Invoices over USD 1,000,000|Holiday bonus of $1,000|$1,000 bonus payments|Total: 1500k USD|Total 5 lakhs|\
        Payroll (Lakhani)|Base unit: USD|Minor unit repairs|Lowest unit price|Business units|Stipend $500|\
        Total: $2 million|Total amount: 1.2 million USD"
            .split('|')
            .map(String::from)
            .collect();
    assert_eq!(list_accepted_titles(titles.clone(), "\nADDRESS,1"), titles);
}

#[test]
#[should_panic(expected = "known issue: an amount is refused as a factor")]
fn known_issue_amount_in_a_title_is_refused_as_a_factor() {
    let titles = ["Bonus USD 1,000", "Bonus 12 x 100", "Office in 1000 Brussels"].map(String::from);
    let accepted_titles = list_accepted_titles(titles.clone(), "\nADDRESS,1");
    assert_eq!(accepted_titles, titles, "known issue: an amount is refused as a factor");
}

#[test]
fn bracketed_unit_in_the_header_or_a_total_is_refused() {
    for cell in ["(000)", "(thousand)", "(Mio.)", "(kobo)", "(NIS)", "Payroll (000)", "Payroll (k)", "Payroll (NIS)"] {
        assert_refused(&format!("to,amount,{cell}\nADDRESS,3,"), "line 1: the title");
        assert_refused(&format!("to,amount,\nADDRESS,3,\nTotal,3,{cell}"), "line 3: the title");
    }
}

#[test]
fn unit_in_the_header_or_a_total_counts_as_in_a_title() {
    for (text, expected) in [
        ("to,amount,\nADDRESS,3,\nTotal,3,EUR", "line 3: the title names EUR"),
        ("to,amount,currency\nADDRESS,3,\nTotal,3,EUR", "line 3: the title names EUR"),
        ("to,amount,reference\nADDRESS,3,a\nTotal,3,thousands", "line 3: the title's word"),
        ("Recipient,Amount, EUR\nADDRESS,3", "line 1: the title names EUR"),
        ("to,amount,,in cents\nADDRESS,3,,", "line 1: the title's word"),
    ] {
        assert_refused(text, expected);
    }
    for text in [
        "to,amount,Paid (Y/N),Date (mm/dd/yyyy),Hours (OT),Gender (M/F)\nADDRESS,3,,,,",
        "to,amount,,Status,IBAN\nADDRESS,3,,,\nTotal,3,USD,,",
        "name,to,amount,ref\nAda,ADDRESS,3,a\nTotal,,3,1000 rows",
    ] {
        assert_eq!(read_amounts(text), Ok(vec![300]), "{text}");
    }
    let text = fill_addresses("to,amount,EUR\nADDRESS,3,2\nTotal,3,€2\n");
    assert!(read_payment_file_ignoring(text.as_bytes(), &build_assets(), DEFAULT_OPTIONS, &["EUR".into()]).is_ok());
}
