//! The dealer's side of a quote: the checks and the first signature.

mod acceptance;

pub use acceptance::{ExchangeResult, accept_quote};
use tilbury_client::{QueryClient, get_unix_time_ms};
pub use tilbury_offer::{LegRole, LegView, MAX_QUOTE_LIFETIME_MS, Quote, QuoteError, QuoteTerms, QuoteView};
use tilbury_types::{Amount, GovernanceState, Leg, PROTOCOL_VERSION_4, Transfer};

use crate::controls::Requirements;
use crate::funds::Fees;
use crate::{PayError, Payer, PayerConfig, Signer};

/// Checks that `terms` can execute now, and signs them as the dealer. It sends nothing.
///
/// # Errors
/// Returns [`PayError`] if the terms are invalid, an account is excluded, or the dealer lacks funds.
pub async fn create_quote(
    client: &mut QueryClient,
    signer: &Signer,
    terms: QuoteTerms,
    config: &PayerConfig,
) -> Result<(Quote, QuoteView), PayError> {
    let governance = fetch_governance(client, &terms).await?;
    let (fees, chain_id) = (Fees::from_state(&governance, config), *client.get_light_client().get_chain_id());
    let mut quote = Quote::new(chain_id, signer.get_address(), terms, get_unix_time_ms(), |transfer| {
        fees.approve_fee(&Leg::Transfer(transfer.clone()), config).map(|fee| (fee.fee, fee.account_price))
    })?;
    list_requirements(&quote, &governance, false).check_accounts(client.get_pool(), &governance.assets).await?;
    quote.add_signatures(signer.get_address(), signer.sign_id(&quote.compute_id()).map_err(PayError::Signer)?);
    let view = quote.to_view(&governance.assets);
    Ok((quote, view))
}

/// Returns what the accounts need. The customer's funds count only with `needs_customer_funds`.
fn list_requirements(quote: &Quote, governance: &GovernanceState, needs_customer_funds: bool) -> Requirements {
    let mut requirements = Requirements::default();
    for (role, sender, transfer) in quote.iterate_legs() {
        let amount = if needs_customer_funds || role == LegRole::Payout { transfer.amount } else { Amount(0) };
        requirements.add_transfer(sender, &Transfer { amount, ..transfer.clone() });
        requirements.add_debit(
            quote.get_dealer(),
            transfer.asset,
            governance.assets[usize::from(transfer.asset.0)].fee,
        );
    }
    requirements
}

/// Returns the proven fees of a chain that can execute `terms`.
async fn fetch_governance(client: &mut QueryClient, terms: &QuoteTerms) -> Result<GovernanceState, PayError> {
    let state = client.fetch_governance(false).await?.0.get_state().clone();
    if state.protocol_version < PROTOCOL_VERSION_4 {
        return Err(PayError::UnsupportedVersion(state.protocol_version));
    }
    for Transfer { asset, .. } in terms.payout.iter().chain(&terms.commission).chain([&terms.payment]) {
        if usize::from(asset.0) >= state.assets.len() {
            return Err(QuoteError::InvalidQuote(format!("asset {asset} does not exist")).into());
        }
    }
    Ok(state)
}

impl Payer {
    /// Calls [`create_quote`] with this account as the dealer.
    ///
    /// # Errors
    /// As [`create_quote`].
    pub async fn create_quote(&mut self, terms: QuoteTerms) -> Result<(Quote, QuoteView), PayError> {
        self.check_refusal()?;
        create_quote(self.chain.end_settlement(), &self.sender.signer, terms, &self.sender.config).await
    }
}
