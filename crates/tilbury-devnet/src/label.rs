//! The reference of a benchmark transfer, which tells its recipient the intended send time.

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Reference, ShortBytes};

/// A group of transfers that the report counts separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum TransferClass {
    /// A terminal or the bridge verifies the transfer.
    Regular,
    /// As `Regular`, from the sender of `--burst-transfers`.
    Burst,
    /// The recipient has no terminal, so only the payer learns the outcome.
    WithoutTerminal,
}

/// The recipients whose latency the report gives separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecipientGroup {
    /// The terminal with the most payments, whether it is a process or of the fleet.
    LargestPayee,
    TerminalProcess,
    Bridge,
    /// The other terminals of the fleet, and the recipients without a terminal.
    Other,
}

/// The first character of a label of each class.
const CLASS_PREFIXES: [(TransferClass, char); 3] =
    [(TransferClass::Regular, 't'), (TransferClass::Burst, 'b'), (TransferClass::WithoutTerminal, 'w')];

/// What a recipient needs to know to record a payment. Its text is the class's prefix, then `at_us` in decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TransferLabel {
    pub(crate) class: TransferClass,
    /// The text omits it, because a recipient knows its own.
    pub(crate) group: RecipientGroup,
    /// The intended send time, from the start of the measurement.
    pub(crate) at_us: u64,
}

impl TransferLabel {
    /// Returns the label as a reference. `invoice_number` distinguishes two invoices with the same time and amount.
    pub(crate) fn to_reference(self, is_for_bridge: bool, invoice_number: Option<u64>) -> Reference {
        let suffix = invoice_number.map(|number| format!("-{number:x}")).unwrap_or_default();
        let text = format!("{}{}{suffix}", CLASS_PREFIXES[self.class as usize].1, self.at_us);
        let bytes = ShortBytes::new(text.as_bytes()).expect("a label of a run of 7 days has at most 26 bytes");
        if is_for_bridge { Reference::PartnerAddress(bytes) } else { Reference::Invoice(bytes) }
    }

    /// Returns the label in `reference` for a recipient in `group`, or `None` if no load shard wrote it.
    pub(crate) fn from_reference(reference: &Reference, group: RecipientGroup) -> Option<Self> {
        let (Reference::Invoice(bytes) | Reference::PartnerAddress(bytes)) = reference else { return None };
        let text = str::from_utf8(bytes.as_slice()).ok()?.split('-').next()?;
        let parse_label =
            |(class, prefix)| Some(Self { class, group, at_us: text.strip_prefix(prefix)?.parse().ok()? });
        CLASS_PREFIXES.into_iter().find_map(parse_label)
    }
}
