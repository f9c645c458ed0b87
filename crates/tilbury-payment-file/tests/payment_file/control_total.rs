//! Files with titles, footers and unknown columns, which a control total confirms.

use tilbury_payment_file::{Column, Layout, ReadOptions, read_payment_file, read_unconfirmed_file};
use tilbury_types::{Amount, AssetId};

use crate::payment_file::{DEFAULT_OPTIONS, build_assets, fill_addresses};

/// Returns the amounts of `text`, where `stated_totals` has the base units of the first assets, in their order.
pub(crate) fn confirm_text(
    text: &str,
    column_names: &[(Column, &str)],
    stated_totals: &[u64],
) -> Result<Vec<u64>, String> {
    let column_names = column_names.iter().map(|(column, name)| (*column, (*name).into())).collect();
    let (assets, layout) = (build_assets(), Layout { column_names, ..Layout::default() });
    let totals = Vec::from_iter((0..).map(AssetId).zip(stated_totals.iter().copied().map(Amount)));
    let file = read_unconfirmed_file(fill_addresses(text).as_bytes(), &assets, DEFAULT_OPTIONS, &layout);
    let file = file.and_then(|file| file.confirm_totals(&assets, &totals)).map_err(|error| error.to_string())?;
    Ok(file.rows.iter().map(|row| row.transfer.amount.0).collect())
}

#[track_caller]
fn assert_error(result: Result<Vec<u64>, String>, expected_part: &str) {
    assert!(result.as_ref().is_err_and(|error| error.contains(expected_part)), "{expected_part}: {result:?}");
}

#[test]
fn prose_in_any_position_is_paid_only_with_the_exact_total() {
    let texts = "Payroll (Kes)|in thousands|USD '000|euros|単位：円|TEUR|what the shops of Tokyo accept|Bonus USD 1000|\
                 Example Flowers (K) Ltd|Date (M/D/Y)|Gender (M/F/Non-binary)|Salary (M/F/EUR)|Cost (€)";
    let templates = [
        "PROSE\nto,amount\nADDRESS,3",
        "to,amount\nADDRESS,3\nPROSE",
        "to,amount,PROSE\nADDRESS,3,",
        "to,amount,\nADDRESS,3,PROSE",
        "to,amount,note\nADDRESS,3,PROSE",
        "to,amount,\nADDRESS,3,\nTotal,3,PROSE",
        "to,amount,currency\nADDRESS,3,\nTotal,3,PROSE",
    ];
    for text in texts.split('|').flat_map(|prose| templates.map(|template| template.replace("PROSE", prose))) {
        assert_error(confirm_text(&text, &[], &[]), "so the file needs a control total");
        assert_error(confirm_text(&text, &[], &[300_000]), "--total states 3000.00 USD, but 1 row has 3.00 USD");
        assert_eq!(confirm_text(&text, &[], &[300]), Ok(vec![300]), "{text}");
    }
}

#[test]
fn totals_must_cover_exactly_the_assets_of_the_file() {
    let text = "to,amount,asset\nADDRESS,1,USD\nADDRESS,2,KWD\nADDRESS,4,USD";
    assert_eq!(confirm_text(text, &[], &[500, 2000]), Ok(vec![100, 2000, 400]));
    for totals in [&[500][..], &[2000, 500], &[500, 2000, 1]] {
        assert_error(confirm_text(text, &[], totals), "but 3 rows add up to 5.00 USD and 2.000 KWD");
    }
}

#[test]
fn lists_every_skipped_row_and_column() {
    let text = "Löhne\nWallet;Hours;Amount\nADDRESS;8;3,00\nADDRESS;0;0,00\nADDRESS;0;-\nSumme;8;3,00\n;Approved by";
    let file =
        read_unconfirmed_file(fill_addresses(text).as_bytes(), &build_assets(), DEFAULT_OPTIONS, &Layout::default());
    let expected = [
        r#"column 2, "Hours", is skipped"#,
        r#"line 1, "Löhne", is above the header and is skipped"#,
        r#"line 4, "ADDRESS, 0, 0,00", has the amount zero and is skipped"#,
        r#"line 5, "ADDRESS, 0, -", has the amount zero and is skipped"#,
        r#"line 6, "Summe, 8, 3,00", has no recipient and is skipped"#,
        r#"line 7, "Approved by", has no recipient and is skipped"#,
    ];
    assert_eq!(
        Vec::from_iter(file.unwrap().get_uninterpreted().iter().map(ToString::to_string)),
        expected.map(fill_addresses)
    );
    assert_eq!(confirm_text(text, &[], &[300]), Ok(vec![300]));
}

#[test]
fn total_does_not_excuse_a_damaged_payment() {
    let other_address = tilbury_test_support::mock_chain::get_address(2);
    for (row, expected) in [
        ("til1qx,5,", "line 3: recipient \"til1qx\" is invalid"),
        ("0x52908400098527886E0F7030069857D2E4169EE7,5,", "line 3: recipient \"0x5"),
        ("#N/A,5,", "line 3: recipient \"#N/A\" is the error of a formula"),
        (",5,ADDRESS", "line 3: recipient is missing"),
        ("ADDRESS,,", "line 3: amount is missing"),
        ("ADDRESS,0,50", "line 3: amount \"0\" and the next cell can be one number"),
        ("ADDRESS,5,NGN", "Pass --column asset=\"Other\""),
        (&format!("ADDRESS,5,{other_address}"), "Pass --column recipient=\"Other\""),
    ] {
        for total in [300, 800] {
            assert_error(confirm_text(&format!("to,amount,Other\nADDRESS,3,\n{row}"), &[], &[total]), expected);
        }
    }
}

#[test]
fn mapping_replaces_the_default_names_and_needs_a_total() {
    let text = "Address,Bénéficiaire,Amount,Net Pay,Net (€),Net ($)\n1 High St,ADDRESS,9,7,5,6";
    let map_amount = |name| [(Column::Recipient, "bénéficiaire"), (Column::Amount, name)];
    assert_eq!(confirm_text(text, &map_amount("net pay"), &[700]), Ok(vec![700]));
    assert_eq!(confirm_text(text, &map_amount("Net ($)"), &[600]), Ok(vec![600]));
    assert_error(confirm_text(text, &map_amount("Net (€)"), &[500]), "the header shows the amount with \"€\"");
    assert_error(confirm_text(text, &map_amount("Net"), &[600]), "have the same meaning");
    assert_error(confirm_text("to,Net\nADDRESS,1", &[(Column::Amount, "Net")], &[]), "needs a control total");
    assert_error(confirm_text("to,amount\nADDRESS,1", &[(Column::Invoice, "Bill")], &[100]), "every name of --column");
}

#[test]
fn header_of_the_amounts_can_name_their_asset() {
    for name in ["Amount (USD)", "amount_usd", "USD Amount", "Amount in USD"] {
        assert_eq!(confirm_text(&format!("to,{name}\nADDRESS,3"), &[], &[]), Ok(vec![300]), "{name}");
    }
    let text = fill_addresses("to,Amount (NGN)\nADDRESS,3");
    assert_error(confirm_text(&text, &[], &[300]), "the header shows the amount with \"NGN\"");
    let file = read_payment_file(text.as_bytes(), &build_assets(), ReadOptions::default()).unwrap();
    assert_eq!(file.rows[0].transfer.asset, AssetId(2));
    for name in ["Amount (USD '000)", "Amount (k USD)", "Amount ($k)", "Amount ($000)"] {
        assert!(confirm_text(&format!("to,{name}\nADDRESS,3"), &[], &[]).is_err(), "{name}");
    }
}

#[test]
fn second_table_is_not_read_with_the_first_header() {
    let fill_text = |header| format!("to,amount,invoice,notes\nADDRESS,1,A,x\n{header}\nADDRESS,2,private,B");
    for header in ["to,amount,notes,invoice", "to,Amount (NGN),invoice,notes", "To,Net", "amount,to"] {
        assert_error(confirm_text(&fill_text(header), &[], &[300]), "line 3: the row is a second header");
    }
    assert_eq!(confirm_text(&fill_text("To,Amount,Invoice,Notes"), &[], &[300]), Ok(vec![100, 200]));
    let footer = "to,amount\nADDRESS,1\nAddress,1 High St";
    assert_eq!(confirm_text(footer, &[], &[100]), Ok(vec![100]));
}

#[test]
fn mapped_header_cannot_name_another_currency_in_any_letter_case() {
    for name in ["net_pay_eur", "amount_eur", "NetPayEUR", "Net (Eur)", "netPayEur"] {
        let result = confirm_text(&format!("to,{name}\nADDRESS,3"), &[(Column::Amount, name)], &[300]);
        assert_error(result, "the header shows the amount with \"EUR\"");
    }
    assert_eq!(confirm_text("to,Valeur\nADDRESS,3", &[(Column::Amount, "Valeur")], &[300]), Ok(vec![300]));
}

#[test]
fn total_does_not_excuse_a_title_that_names_another_asset() {
    let result = confirm_text("January payroll (NGN)\nto,amount\nADDRESS,3", &[], &[300]);
    assert_error(result, "line 3: a title shows the amount with \"NGN\", but it would be paid in USD");
    for text in
        ["Payroll in ₦\nto,amount\nADDRESS,3", "(Ngn)\nto,amount\nADDRESS,3", "USD\nto,amount\nPaid in NGN\nADDRESS,3"]
    {
        assert_error(confirm_text(text, &[], &[300]), "a title shows the amount with \"NGN\"");
    }
    for text in
        ["NGN\nto,amount,asset\nADDRESS,3,USD", "NGN\nto,Amount (USD)\nADDRESS,3", "NGN in USD\nto,amount\nADDRESS,3"]
    {
        assert_eq!(confirm_text(text, &[], &[300]), Ok(vec![300]), "{text}");
    }
}
