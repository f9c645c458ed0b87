//! Lists of holders.

use tilbury_payment_file::{read_holder_file, read_holders_without_columns};
use tilbury_types::Address;

const FIRST: Address = Address([1; 32]);
const SECOND: Address = Address([2; 32]);

#[test]
fn finds_each_address_once_under_a_title_and_in_any_encoding() {
    let upper_case = SECOND.to_string().to_uppercase();
    let text = format!(
        "\u{feff}KYC, January\r\nName;Wallet\r\n\"Wanjiru; A.\";\"{FIRST}\"\r\n;\r\nB\t {upper_case}\r\n{FIRST}"
    );
    let utf16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &utf16] {
        assert_eq!(read_holder_file(bytes, None).unwrap(), [(3, FIRST), (5, SECOND)]);
    }
}

#[test]
fn refuses_a_row_that_could_be_a_missed_or_an_excluded_holder() {
    let second = SECOND.to_string();
    for (text, expected) in [
        (format!("{FIRST}\n{}", &second[..second.len() - 1]), "line 2: \"til1"),
        (format!("{}\n{FIRST}", &second[1..]), "line 1: the row has no address"),
        (format!("name,address\nA,{FIRST}\nB,"), "line 3: the row has no address"),
        (format!("{FIRST},{SECOND}"), "line 1: the row has more than one"),
        (format!("{FIRST}\n# {SECOND}"), "line 2: the row is hidden"),
        ("holder\n".into(), "the file has no address"),
    ] {
        let message = read_holder_file(text.as_bytes(), None).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn refuses_a_cell_that_could_exclude_its_holder() {
    for text in [
        format!("name,address,status\nAda,{FIRST},\nBo,{SECOND},REJECTED"),
        format!(",address\n0,{FIRST}\nREJECTED,{SECOND}"),
        format!("address;note\n{FIRST};\n{SECOND};do not admit"),
        format!("address\n{FIRST}\n{SECOND} rejected"),
        format!("\n{FIRST}\n{SECOND},rejected"),
    ] {
        let message = read_holder_file(text.as_bytes(), None).unwrap_err().to_string();
        assert!(message.starts_with("line 3:"), "{message}");
    }
    let text = format!("address,Status\n{FIRST},approved");
    assert_eq!(read_holders_without_columns(text.as_bytes(), None, &["status".into()]).unwrap(), [(2, FIRST)]);
}
