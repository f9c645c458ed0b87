//! Finds the document in what a system has saved, and reads it by its type.

use std::collections::BTreeSet;

use crate::credit_transfer::{self, CreditTransfer, read_transfers};
use crate::element::Element;
use crate::error::Result;
use crate::header::{OriginalMessage, ReadContext};
use crate::parser::parse_tree;
use crate::payment_return::{self, PaymentReturn, read_returns};

/// A message, all of whose transactions are valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// What a status report repeats of it.
    pub original: OriginalMessage,
    /// Its transactions, in their order.
    pub transactions: Transactions,
}

/// 1 to [`crate::MAX_TRANSACTION_COUNT`] transactions, each of another payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transactions {
    /// Those of a pacs.008.
    Transfers(Vec<CreditTransfer>),
    /// Those of a pacs.004.
    Returns(Vec<PaymentReturn>),
}

/// Appends the outermost descendants of `element` that are called `name`. Envelopes differ between networks.
fn collect_outermost<'a>(element: &'a Element, name: &str, matches: &mut Vec<&'a Element>) {
    for child in &element.children {
        if child.name == name {
            matches.push(child);
        } else {
            collect_outermost(child, name, matches);
        }
    }
}

fn find_document(tree: &Element) -> Result<&Element> {
    let mut copy_markers = Vec::new();
    collect_outermost(tree, "CpyDplct", &mut copy_markers);
    for marker in copy_markers {
        // The other two values mark a copy for information, whose original another party executes.
        marker.check_condition(marker.parse_text::<String>()? == "DUPL", "a copy of a message is not executed")?;
    }
    let mut documents = Vec::new();
    collect_outermost(tree, "Document", &mut documents);
    match documents[..] {
        [document] => Ok(document),
        [] => Err(tree.describe_error("it has no element Document")),
        [_, second, ..] => Err(second.describe_error("it is repeated; send each in a request of its own")),
    }
}

/// Returns the values of `transactions`, unless two have the same ID. Both would be reported as settled, and one would be.
fn check_distinct<T, Id: Ord>(transactions: Vec<(&Element, T)>, get_id: impl Fn(&T) -> Id) -> Result<Vec<T>> {
    let mut ids = BTreeSet::new();
    let check_transaction = |(element, value): (&Element, T)| {
        element.check_condition(ids.insert(get_id(&value)), "an earlier transaction has the same UETR").map(|()| value)
    };
    transactions.into_iter().map(check_transaction).collect()
}

/// Reads a pacs.008 or a pacs.004. It can have a byte order mark, a declared encoding, namespace prefixes, a business
/// application header and an envelope.
///
/// # Errors
/// Returns [`crate::MessageError`] for the first problem of any transaction.
pub fn read_message(bytes: &[u8], context: ReadContext<'_>) -> Result<Message> {
    let tree = parse_tree(bytes)?;
    let document = find_document(&tree)?;
    let (root, type_name, transactions) = match &document.children[..] {
        [root] if root.name == credit_transfer::ROOT_NAME => {
            let transfers = check_distinct(read_transfers(root, context)?, |it| it.uetr)?;
            (root, "pacs.008", Transactions::Transfers(transfers))
        }
        [root] if root.name == payment_return::ROOT_NAME => {
            let returns = check_distinct(read_returns(root, context)?, |it| (it.ids.uetr, it.debtor_agent.clone()))?;
            (root, "pacs.004", Transactions::Returns(returns))
        }
        _ => return Err(document.describe_error("it must have one FIToFICstmrCdtTrf (pacs.008) or PmtRtr (pacs.004)")),
    };
    let name = document.message_name.as_deref().unwrap_or(type_name);
    document
        .check_condition(name.starts_with(type_name), format_args!("its namespace is not that of a {type_name}"))?;
    let name = name.parse().map_err(|error| document.describe_error(error))?;
    Ok(Message { original: OriginalMessage { id: root.get_value("GrpHdr/MsgId")?, name }, transactions })
}
