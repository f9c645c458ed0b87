//! Input: a pacs.008 or a pacs.004.

#![no_main]

use tilbury_iso20022::{MessageHeader, ReadContext, Transactions, read_message, write_credit_transfer};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let context = ReadContext { bic: &"ALPHUS33".parse().unwrap(), time_ms: 1_800_000_000_000 };
    let Ok(message) = read_message(input, context) else { return };
    let Transactions::Transfers(transfers) = message.transactions else { return };
    let header = MessageHeader { id: message.original.id, time_ms: context.time_ms };
    for transfer in transfers {
        let Ok(bytes) = write_credit_transfer(&header, context.bic, &transfer) else { continue };
        // The written details are supplementary data, which can exceed the limits of those that are read. Only
        // a UUID of version 4 is written as a UETR.
        if transfer.payment.details.is_empty() && str::from_utf8(&bytes).unwrap().contains("<UETR>") {
            let Transactions::Transfers(copies) = read_message(&bytes, context).unwrap().transactions else { panic!() };
            let [original, copy] = [&transfer.payment, &copies[0].payment];
            assert_eq!((&copy.debtor, &copy.creditor), (&original.debtor, &original.creditor));
            assert_eq!(copies[0].uetr, transfer.uetr);
        }
    }
});
