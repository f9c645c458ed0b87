//! The dealer's side of a quote: the checks and the first signature.

mod acceptance;

pub use acceptance::{ExchangeResult, accept_quote};
use tilbury_client::{QueryClient, get_unix_time_ms};
pub use tilbury_offer::{LegRole, LegView, MAX_QUOTE_LIFETIME_MS, Quote, QuoteError, QuoteTerms, QuoteView};
use tilbury_types::{Amount, GovernanceState, Leg, PROTOCOL_VERSION_4, Transfer};

use crate::controls::{Requirements, fetch_signer_claims};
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
    match sign_quote(client, signer, terms.clone(), config, false).await {
        Err(error) if error.depends_on_state() => sign_quote(client, signer, terms, config, true).await,
        result => result,
    }
}

/// As [`create_quote`]. `is_settled` is as in [`QueryClient::fetch_governance`].
async fn sign_quote(
    client: &mut QueryClient,
    signer: &Signer,
    terms: QuoteTerms,
    config: &PayerConfig,
    is_settled: bool,
) -> Result<(Quote, QuoteView), PayError> {
    let governance = client.fetch_governance(is_settled).await?.0.get_state().clone();
    check_governance(&governance, &terms)?;
    let (fees, chain_id) = (Fees::from_state(&governance, config), *client.get_light_client().get_chain_id());
    let mut quote = Quote::new(chain_id, signer.get_address(), terms, get_unix_time_ms(), |transfer| {
        fees.approve_fee(&Leg::Transfer(transfer.clone()), config).map(|fee| (fee.fee, fee.account_price))
    })?;
    let (requirements, pool) = (list_requirements(&quote, &governance, false), client.get_pool());
    let (accounts, claims) = tokio::join!(
        requirements.check_accounts(pool, &governance.assets),
        fetch_signer_claims(pool, &quote.get_terms().customer, 1)
    );
    accounts?;
    quote.add_signatures(signer.get_address(), signer.sign_id(&quote.compute_id()).map_err(PayError::Signer)?);
    claims?.iter().try_for_each(|claim| quote.check_customer_signers(claim))?;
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

/// Fails unless a chain with `state` can execute `terms`.
fn check_governance(state: &GovernanceState, terms: &QuoteTerms) -> Result<(), PayError> {
    if state.protocol_version < PROTOCOL_VERSION_4 {
        return Err(PayError::UnsupportedVersion(state.protocol_version));
    }
    for Transfer { asset, .. } in terms.payout.iter().chain(&terms.commission).chain([&terms.payment]) {
        if usize::from(asset.0) >= state.assets.len() {
            return Err(QuoteError::InvalidQuote(format!("asset {asset} does not exist")).into());
        }
    }
    Ok(())
}

impl Payer {
    /// Calls [`create_quote`] with this account as the dealer.
    ///
    /// # Errors
    /// As [`create_quote`].
    pub async fn create_quote(&mut self, terms: QuoteTerms) -> Result<(Quote, QuoteView), PayError> {
        self.sender.check_refusal()?;
        create_quote(self.chain.end_settlement(), &self.sender.signer, terms, &self.sender.config).await
    }
}
