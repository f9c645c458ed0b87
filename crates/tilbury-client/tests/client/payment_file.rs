use tilbury_client::payment_file::{DecimalSeparator, PaymentFile, PaymentFileError, ReadOptions, read_payment_file};
use tilbury_types::{Amount, AssetId, AssetRecord, Lane, Reference, ShortBytes, Transfer};

use crate::mock_chain::{build_transfer, get_address};

const DEFAULT_OPTIONS: ReadOptions = ReadOptions { default_asset: Some(AssetId(0)), decimal_separator: None };

fn read_bytes(bytes: &[u8], options: ReadOptions) -> Result<PaymentFile, PaymentFileError> {
    let assets = [("USD", 2), ("KWD", 3)].map(|(code, decimals)| AssetRecord {
        code: code.into(),
        decimals,
        supply: Amount(0),
        fee: Amount(0),
        issuer: get_address(0),
    });
    read_payment_file(bytes, &assets, options)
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
