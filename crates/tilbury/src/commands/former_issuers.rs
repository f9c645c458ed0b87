//! The check that no former issuer has made a deposit. Keys belong to an account, and the chain does not list former
//! issuers, so only the depositor's receipts show that.

use anyhow::bail;
use tilbury_client::statement::{PaymentSearch, find_payment};
use tilbury_payer::PrunedDeposits;
use tilbury_types::{Address, Genesis, Receipt, Transfer};

use super::client_arguments::create_runtime;
use super::governance::ChainArguments;
use crate::output::Output;

/// A deposit that `issuer` is about to send.
pub(super) struct Deposit<'a> {
    pub(super) issuer: Address,
    pub(super) transfer: &'a Transfer,
    /// Whether the payer compares it with the journals of the former issuers.
    pub(super) has_former_journals: bool,
}

impl Deposit<'_> {
    /// Fails if another account has paid the deposit's reference to the depositor. Returns a value if receipts are missing.
    pub(super) fn check_other_issuers(
        &self,
        chain: &ChainArguments,
        genesis: &Genesis,
        output: Output,
    ) -> anyhow::Result<Option<PrunedDeposits>> {
        let (Self { issuer, transfer, has_former_journals }, state) =
            (self, chain.trust.load_state(genesis, &chain.gateways.create_pool()?)?);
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
            // The depositor's receipts start at the export, and the genesis document names only the last issuer before it.
            _ if genesis.is_exported() && !has_former_journals => {
                Ok(Some(PrunedDeposits { asset: transfer.asset, is_first_issuer: false }))
            }
            PaymentSearch::Pruned => {
                let record = genesis.assets.get(usize::from(transfer.asset.0));
                let is_first_issuer = record.is_some_and(|record| record.issuer == *issuer);
                Ok(Some(PrunedDeposits { asset: transfer.asset, is_first_issuer }))
            }
            PaymentSearch::Absent => Ok(None),
        }
    }
}
