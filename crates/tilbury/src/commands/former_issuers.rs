//! The check that no former issuer has made a deposit. Keys belong to an account, and the chain does not list former
//! issuers, so only the depositor's receipts show that.

use anyhow::bail;
use tilbury_client::statement::{PaymentSearch, find_payment};
use tilbury_types::{Address, Genesis, Receipt, Transfer};

use super::client_arguments::create_runtime;
use super::governance::ChainArguments;
use crate::output::Output;

/// The refusal of a deposit whose check lacks receipts.
pub(super) const HISTORY_GAP_MESSAGE: &str = "cannot tell whether a former issuer has made this deposit: no reachable gateway \
    has all of the depositor's receipts. Add a --gateway that retains them, or pass --accept-history-gap to confirm that \
    no other issuer of this asset has made it";

/// A deposit that `issuer` is about to send.
pub(super) struct Deposit<'a> {
    pub(super) issuer: Address,
    pub(super) transfer: &'a Transfer,
}

impl Deposit<'_> {
    /// Fails if another account has paid the deposit's reference to the depositor. Returns whether it has seen all receipts.
    pub(super) fn check_other_issuers(
        &self,
        chain: &ChainArguments,
        genesis: &Genesis,
        output: Output,
    ) -> anyhow::Result<bool> {
        let Self { issuer, transfer } = self;
        let state = chain.trust.load_state(genesis, &chain.gateways.create_pool()?)?;
        let is_deposit = |receipt: &Receipt| {
            let has_reference = |(payment, _): (&Transfer, _)| {
                (payment.asset, &payment.reference) == (transfer.asset, &transfer.reference)
            };
            receipt.sender != *issuer && receipt.get_payment().is_some_and(has_reference)
        };
        let (mut client, runtime) = (state.create_client(), create_runtime()?);
        // An earlier block can precede the hand-over, and the former issuer's last deposit.
        let (account, _) = runtime
            .block_on(client.fetch_settled_account(&transfer.recipient))
            .map_err(|error| state.explain_error(error))?;
        let result = runtime.block_on(find_payment(&mut client, &account, transfer.lane, is_deposit));
        state.save_state(client.get_light_client(), output);
        match result? {
            PaymentSearch::Found(receipt) => bail!(
                "the depositor has received transaction {} with this reference from {}, which may be a former issuer; \
             pass --allow-repeat if that was not this deposit",
                receipt.id,
                receipt.sender
            ),
            PaymentSearch::Pruned => Ok(false),
            // The depositor's receipts start at the export.
            PaymentSearch::Absent => Ok(!genesis.is_exported()),
        }
    }
}
