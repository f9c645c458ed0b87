//! Messages as systems save them, and those that must be refused. `scripts/check-iso20022` validates the written ones.

use tilbury_bank::AccountId;
use tilbury_iso20022::{
    CreditTransfer, MAX_MESSAGE_SIZE, Message, MessageError, MessageHeader, ReadContext, Transactions, read_message,
    write_credit_transfer, write_return,
};

const MESSAGE: &str = include_str!("pacs.008.xml");
const AMOUNT: &str = r#"<IntrBkSttlmAmt Ccy="EUR">1250.75</IntrBkSttlmAmt>"#;
const HEADER: &str =
    r#"<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><BizMsgIdr>1</BizMsgIdr></AppHdr>"#;
/// 2027-01-10 at 16:00 UTC, when the next day has begun in Tokyo.
const TIME_MS: u64 = 1_799_596_800_000;

fn read_bytes(bytes: impl AsRef<[u8]>) -> Result<Message, MessageError> {
    read_message(bytes.as_ref(), ReadContext { bic: &"ALPHUS33".parse().unwrap(), time_ms: TIME_MS })
}

fn read_transfer(bytes: impl AsRef<[u8]>) -> CreditTransfer {
    let Transactions::Transfers(mut transfers) = read_bytes(bytes).unwrap().transactions else {
        panic!("it is a return")
    };
    transfers.remove(0)
}

#[track_caller]
fn edit_message(old_text: &str, new_text: &str) -> String {
    assert!(MESSAGE.contains(old_text), "{old_text}");
    MESSAGE.replace(old_text, new_text)
}

fn get_document() -> &'static str {
    MESSAGE.split_once('\n').unwrap().1
}

#[track_caller]
fn assert_refused(bytes: impl AsRef<[u8]>, expected_text: &str) {
    let error = read_bytes(bytes).unwrap_err().to_string();
    assert!(error.contains(expected_text), "{error}");
    assert!(!error.contains("Okonkwo") && !error.contains("Müller"), "the error has a name: {error}");
}

#[test]
fn every_field_is_read() {
    let CreditTransfer { uetr, payment } = read_transfer(MESSAGE);
    assert_eq!(uetr.to_string(), "eb6305c9-1f7f-49de-aed0-16487c27b42d");
    assert_eq!([payment.amount.value.as_str(), &payment.amount.asset], ["1250.75", "EUR"]);
    assert_eq!(payment.debtor.name.as_str(), "Zoë Müller & Co");
    assert_eq!(payment.creditor.account, AccountId::Phone("+4915100000001".parse().unwrap()));
    assert_eq!((payment.exchange, payment.details.len()), (None, 0), "a text was not read: {:?}", payment.details);
}

#[test]
fn saved_forms_of_a_message_have_equal_content() {
    let prefixed =
        get_document().replace("</", "\0").replace('<', "<p:").replace('\0', "</p:").replace("xmlns", "xmlns:p");
    let utf16_text = format!("\u{feff}{}", edit_message("UTF-8", "UTF-16"));
    let forms: [Vec<u8>; _] = [
        prefixed.into(),
        format!("\u{feff}{MESSAGE}").replace('\n', "\r\n").into(),
        utf16_text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        utf16_text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        // .NET declares this for a string that is then saved as UTF-8.
        edit_message("UTF-8", "utf-16").into(),
        edit_message("UTF-8", "ISO-8859-1").chars().map(|character| character as u8).collect(),
        format!("<Envelope xmlns=\"urn:swift:xsd:envelope\">{HEADER}{}</Envelope>", get_document()).into(),
        format!("{HEADER}\n{MESSAGE}").into(),
        edit_message(r#" xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08""#, "").into(),
        edit_message("pacs.008.001.08", "pacs.008.001.13").into(),
        edit_message(">1250.75<", ">\n +12<!-- a -->50<![CDATA[.7]]>&#53; <").into(),
        edit_message("Rent for February", "Rent\n    for February").into(),
        edit_message("GB82WEST12345698765432", "gb82 west 1234 5698 7654 32").into(),
        edit_message("<BICFI>ALPHUS33<", "<BICFI>ALPHUS33NYC<").into(),
        edit_message("<EndToEndId>", "<InstrId/><EndToEndId>").into(),
        edit_message("Dt>2027-01-10<", "Dt>2027-01-11<").replace("12:00:00Z", "21:00:00+09:00").into(),
        edit_message("12:00:00Z", "12:00:00").into(),
        // A message that is sent again.
        edit_message("2027-01-10", "2027-01-09").replace("M-1", "M-2").into(),
        edit_message("<ChrgBr>", "<AccptncDtTm>2027-01-10T12:00:01Z</AccptncDtTm><ChrgBr>").into(),
    ];
    for (index, form) in forms.iter().enumerate() {
        assert_eq!(read_transfer(form), read_transfer(MESSAGE), "form {index}");
    }
}

#[test]
fn text_without_a_field_becomes_a_detail() {
    let elements = r#"<InstdAmt Ccy="USD">1400</InstdAmt><ChrgBr>SHAR</ChrgBr><UltmtDbtr><Nm>Mallory</Nm></UltmtDbtr>"#;
    let message =
        edit_message("<ChrgBr>SLEV</ChrgBr>", elements).replace("</RmtInf>", "<Ustrd>Flat 2</Ustrd></RmtInf>");
    let payment = read_transfer(&message).payment;
    let details = Vec::from_iter(payment.details.iter().map(|(path, text)| format!("{path}={text}")));
    assert_eq!(details, ["ChrgBr=SHAR", "InstdAmt=1400 USD", "RmtInf/Ustrd[2]=Flat 2", "UltmtDbtr/Nm=Mallory"]);
    assert_eq!(payment.exchange, None);
    assert_eq!(read_transfer(message.replace("Flat 2", &"a".repeat(2048))).payment.details.len(), 4);
    let dealer = "<IntrmyAgt1><FinInstnId><BICFI>DEALGB2L</BICFI></FinInstnId></IntrmyAgt1><UltmtDbtr>";
    let exchange = read_transfer(message.replace("<UltmtDbtr>", dealer)).payment.exchange.unwrap();
    assert_eq!([exchange.dealer.as_str(), &exchange.max_price.value], ["DEALGB2L", "1400"]);
}

#[test]
fn amount_is_never_guessed() {
    for text in ["1,250.75", "1250,75", "1 250.75", "-1250.75", "1.25075e3", "", "1250.750001", "١٢"] {
        assert_refused(
            edit_message(AMOUNT, &AMOUNT.replace("1250.75", text)),
            "line 17, IntrBkSttlmAmt: it must be a number",
        );
    }
    for (old_text, new_text, expected_text) in [
        (AMOUNT, &format!("{AMOUNT}{AMOUNT}")[..], "IntrBkSttlmAmt: it is repeated"),
        (AMOUNT, "<IntrBkSttlmAmt>1250.75</IntrBkSttlmAmt>", "Ccy must have 3 letters"),
        (AMOUNT, &AMOUNT.replace("Ccy", r#"Ccy="USD" Ccy"#), "Ccy is repeated"),
        (AMOUNT, &AMOUNT.replace("Ccy", r#"xmlns="urn:other" Ccy"#), "it lacks IntrBkSttlmAmt"),
        (AMOUNT, &AMOUNT.replace("1250", "1<B>2</B>50"), "it must have only text"),
        (AMOUNT, &AMOUNT.replace("EUR", "USD"), "a transaction has another currency"),
        ("<CtrlSum>1250.75", "<CtrlSum>1250.76", "CtrlSum: it differs from the sum"),
        ("1250.750<", "125.075<", "TtlIntrBkSttlmAmt: it differs from the sum"),
        ("1250.75", "0", "it must be above 0"),
    ] {
        assert_refused(edit_message(old_text, new_text), expected_text);
    }
}

#[test]
fn message_that_would_pay_otherwise_than_it_says_is_refused() {
    let transaction = &MESSAGE[MESSAGE.find("<CdtTrfTxInf>").unwrap()..MESSAGE.find("</FIToFI").unwrap()];
    let repeated = edit_message(transaction, &transaction.repeat(2)).replace("<NbOfTxs>1", "<NbOfTxs>2");
    assert_refused(repeated.replace("Sum>1250.75", "Sum>2501.5").replace("1250.750", "2501.5"), "has the same UETR");
    for (old_text, new_text, expected_text) in [
        ("<NbOfTxs>1", "<NbOfTxs>2", "NbOfTxs is 2, but the message has 1"),
        ("<IntrBkSttlmDt>2027-01-10", "<IntrBkSttlmDt>2027-01-11", "it is in the future"),
        ("<SttlmInf>", "<IntrBkSttlmDt>2027-01-11Z</IntrBkSttlmDt><SttlmInf>", "it is in the future"),
        ("<ChrgBr>", "<SttlmTmReq><FrTm>18:00:00</FrTm></SttlmTmReq><ChrgBr>", "cannot be requested"),
        ("ALPHUS33", "OTHRUS33", "this is the service of ALPHUS33"),
        ("<Dbtr>", "<IntrmyAgt1><FinInstnId><BICFI>DEALGB2L</BICFI></FinInstnId></IntrmyAgt1><Dbtr>", "needs InstdAmt"),
        ("UETR>", "ClrSysRef>", "it lacks PmtId/UETR"),
        ("GB82", "GB83", "check digits"),
        ("TELE", "DNAM", "it needs Id/IBAN"),
        ("Okonkwo", &"Okonkwo".repeat(20), "1 to 140 characters"),
        ("pacs.008.001.08", "pacs.009.001.08", "its namespace is not that of a pacs.008"),
        ("FIToFICstmrCdtTrf", "FICdtTrf", "it must have one FIToFICstmrCdtTrf"),
        ("</Document>", "", "the message ends inside an element"),
        ("</Document>", &format!("</Document>{}", get_document()), "Document: it is repeated"),
        ("<Document", "<AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><Document", "a copy of a message"),
    ] {
        assert_refused(edit_message(old_text, new_text), expected_text);
    }
    assert_refused(Vec::from_iter(MESSAGE.chars().map(|it| it as u8)), "line 21: the text is not valid UTF-8");
    assert_refused("", "it has no element Document");
    assert_refused("</Document>", "line 1: ");
}

#[test]
fn entities_and_excessive_input_are_refused() {
    let declaration = r#"<!DOCTYPE Document [<!ENTITY name SYSTEM "name.txt">]><Document"#;
    assert_refused(edit_message("<Document", declaration), "a document type declaration is not allowed");
    assert_refused(edit_message("&amp;", "&name;"), "an entity is undefined");
    assert_refused("<a>".repeat(1_000_000), "more than 32 levels");
    assert_refused("<a/>".repeat(1_000_000), "more than 250000 elements");
    assert_refused(MESSAGE.to_owned() + &" ".repeat(MAX_MESSAGE_SIZE), "more than 4194304 bytes");
    assert_refused(
        edit_message("</GrpHdr>", &format!("</GrpHdr>{}", "<CdtTrfTxInf/>".repeat(1000))),
        "1000 transactions",
    );
    assert_refused(
        edit_message("</RmtInf>", &format!("{}</RmtInf>", "<Ustrd>a</Ustrd>".repeat(101))),
        "100 further details",
    );
}

#[test]
fn written_messages_are_read_back() {
    let header = MessageHeader { id: "1".parse().unwrap(), time_ms: TIME_MS };
    let debtor_agent = "ALPHUS33".parse().unwrap();
    let mut transfer = read_transfer(MESSAGE);
    assert_eq!(read_transfer(write_credit_transfer(&header, &debtor_agent, &transfer).unwrap()), transfer);
    // The schema has no room for a UETR of version 7, which a payment in JSON can have.
    transfer.uetr = "01a2feef-f69b-73be-a3b4-12a0d873c574".parse().unwrap();
    let message = write_return(&header, &debtor_agent, &transfer, "AC04".parse().unwrap()).unwrap();
    assert!(!str::from_utf8(&message).unwrap().contains("UETR"));
    let Transactions::Returns(returns) = read_bytes(message).unwrap().transactions else { panic!("it is no return") };
    assert_eq!((returns[0].ids.uetr, &returns[0].debtor_agent), (transfer.uetr, &debtor_agent));
    assert_eq!((&returns[0].amount, returns[0].reason.to_string()), (&transfer.payment.amount, "AC04".into()));
}
