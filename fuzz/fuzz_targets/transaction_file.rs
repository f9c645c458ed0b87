//! Input: a format version, the number of rows, and the body of the only transaction of an unsigned transaction file.

#![no_main]

use borsh::BorshDeserialize;
use serde_json::json;
use tilbury_fuzz::CHAIN;
use tilbury_payer::TransactionFile;
use tilbury_types::TransactionBody;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [version, row_count, bytes @ ..] = input else { return };
    let Ok(body) = TransactionBody::deserialize(&mut &*bytes) else { return };
    let body = TransactionBody { chain_prefix: *CHAIN.id.0.first_chunk().unwrap(), ..body };
    let digits = hex::encode(tilbury_types::encode(&body));
    let mut document = json!({
        "format_version": version, "chain_id": CHAIN.id, "account": body.sender, "batch": "unnamed", "first_sequence": 1,
    });
    if *version == 1 {
        document["rows"] = json!([{ "line_number": 1, "is_sent": *row_count == 0, "body": digits, "signatures": {} }]);
    } else {
        let line_numbers = Vec::from_iter(1..=*row_count);
        document["sent_rows"] = json!([]);
        document["transactions"] = json!([{ "line_numbers": line_numbers, "body": digits, "signatures": {} }]);
    }
    let Ok(mut file) = TransactionFile::from_bytes(document.to_string().as_bytes(), CHAIN.id) else { return };
    assert_eq!(file.list_rows().len(), if *version == 1 { 1 } else { usize::from(*row_count) });
    let original = file.clone();
    if file.join_file(&original).is_err() {
        assert_eq!(file, original);
    }
    assert_eq!(TransactionFile::from_bytes(&file.to_bytes(), CHAIN.id).unwrap(), file);
});
