//! Finds a freeze, a missing admission, an unusable limited key or missing funds before anything is signed.
//!
//! The ledger skips a transaction whose sender it excludes, so no receipt would name the cause. The check relies on claims,
//! and therefore refuses only if every answering gateway agrees.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{AmountView, ControlsView, LimitedKeyView, format_amount, parse_amount, paths};
use tilbury_client::{ClientError, GatewayPool, QueryConfig, limit_response_time};
use tilbury_orders::ReceiptSource;
use tilbury_types::{Address, Amount, AssetId, AssetRecord, Transfer};
use tokio::time::{Instant, timeout_at};

use crate::control_cache::CLAIM_TIMEOUT;
use crate::error::ControlError;
use crate::gateways::Payer;

/// Time before a refusal is confirmed. The block that ends its cause can be final for its sender, and not yet here.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(750);

/// Returns each gateway's claim of the signers of `account`. A signature depends on them, so the caller checks them all.
/// It waits for `min_count` gateways, and then [`CLAIM_TIMEOUT`] for the others.
pub(crate) async fn fetch_signer_claims(
    pool: &GatewayPool,
    account: &Address,
    min_count: usize,
) -> Result<Vec<ControlsView>, ClientError> {
    let (path, response_timeout) =
        (&paths::fill_path(paths::ACCOUNT_CONTROLS, account), QueryConfig::default().response_timeout);
    let (mut requests, mut claims, mut failures) = (FuturesUnordered::new(), Vec::new(), Vec::new());
    for gateway in pool.get_gateways() {
        requests.push(async move {
            (gateway.to_string(), limit_response_time(response_timeout, gateway.fetch_json(path)).await)
        });
    }
    while claims.len() < min_count {
        match requests.next().await {
            Some((_, Ok(claim))) => claims.push(claim),
            Some((url, Err(error))) => failures.push((url, error)),
            None => return Err(ClientError::Unavailable(failures)),
        }
    }
    let end_time = Instant::now() + CLAIM_TIMEOUT;
    while let Ok(Some((_, result))) = timeout_at(end_time, requests.next()).await {
        claims.extend(result);
    }
    Ok(claims)
}

/// Returns the amount of `asset` in `views`, in base units.
fn find_amount(views: &[AmountView], asset: &AssetRecord) -> u64 {
    let view = views.iter().find(|view| view.asset == asset.code);
    view.and_then(|view| parse_amount(&view.value, asset.decimals).ok()).map_or(0, |amount| amount.0)
}

/// Checks that the ledger would not skip a transaction of `key` in `asset` at `time_ms`. A payment that exceeds a limit is
/// sent, because its receipt proves that it is unpaid.
fn check_limited_key(key: &LimitedKeyView, asset: &AssetRecord, time_ms: u64) -> Result<(), ControlError> {
    if u64::from(key.expiry_s) < time_ms / 1000 {
        return Err(ControlError::KeyExpired(key.key));
    }
    let limit = key.limits.iter().find(|limit| limit.asset == asset.code);
    let limit = limit.ok_or_else(|| ControlError::NotPermitted(key.key, asset.code.clone()))?;
    if parse_amount(&limit.remaining, asset.decimals).is_ok_and(|remaining| remaining < asset.fee) {
        return Err(ControlError::DailyLimitExceeded(key.key, asset.code.clone()));
    }
    Ok(())
}

impl Payer {
    /// Returns one gateway's recent claim about the account's available balance in `asset`, if it makes one.
    pub(crate) async fn fetch_claimed_balance(&self, asset: &AssetRecord) -> Option<u64> {
        let claim = self.0.controls.fetch_claim(&self.0.pool, self.get_account()).await?;
        (!claim.hides_amounts).then(|| find_amount(&claim.available, asset))
    }
}

/// The assets that each account uses in a transaction, with the amount that it needs of each.
#[derive(Clone, Default)]
pub(crate) struct Requirements {
    amounts: BTreeMap<Address, BTreeMap<AssetId, u64>>,
    /// Whether the caller checks proven balances, so that only a shortage which holds cause is reported here.
    pub(crate) checks_only_held_balances: bool,
}

impl Requirements {
    pub(crate) fn add_debit(&mut self, account: Address, asset: AssetId, amount: Amount) {
        let total = self.amounts.entry(account).or_default().entry(asset).or_default();
        *total = total.saturating_add(amount.0);
    }

    pub(crate) fn add_transfer(&mut self, sender: Address, transfer: &Transfer) {
        self.add_debit(sender, transfer.asset, transfer.amount);
        self.add_debit(transfer.recipient, transfer.asset, Amount(0));
    }

    /// Checks every account. With `needs_confirmation`, it repeats a failed check after the next block.
    pub(crate) async fn check_accounts(&self, payer: &Payer, needs_confirmation: bool) -> Result<(), ControlError> {
        let fees = payer.get_fees();
        let check_all =
            || try_join_all(self.amounts.keys().map(|it| self.check_account(payer, fees.get_assets(), *it)));
        match check_all().await {
            Err(_) if needs_confirmation => {
                tokio::time::sleep(CONFIRMATION_DELAY).await;
                check_all().await.map(drop)
            }
            result => result.map(drop),
        }
    }

    async fn check_account(&self, payer: &Payer, assets: &[AssetRecord], account: Address) -> Result<(), ControlError> {
        let pool = payer.get_pool();
        let first_claim = payer.0.controls.fetch_claim(pool, account).await;
        if first_claim.is_some_and(|claim| self.check_claim(payer, assets, account, &claim).is_ok()) {
            return Ok(());
        }
        let path = paths::fill_path(paths::ACCOUNT_CONTROLS, account);
        let mut result = Ok(());
        let mut claims = FuturesUnordered::new();
        for gateway in pool.get_gateways() {
            claims.push(limit_response_time(CLAIM_TIMEOUT, gateway.fetch_json::<ControlsView>(&path)));
        }
        while let Some(claim) = claims.next().await {
            match claim.map(|view| self.check_claim(payer, assets, account, &view)) {
                Ok(Ok(())) => return Ok(()),
                Ok(refusal) => result = refusal,
                Err(_) => {}
            }
        }
        result
    }

    fn check_claim(
        &self,
        payer: &Payer,
        assets: &[AssetRecord],
        account: Address,
        view: &ControlsView,
    ) -> Result<(), ControlError> {
        let own_key = payer.0.config.limited_key.filter(|_| account == payer.get_account() && !view.hides_amounts);
        let limited_key = own_key.and_then(|key| view.find_limited_key(&key));
        for (asset, &required) in &self.amounts[&account] {
            let Some(record @ AssetRecord { code, decimals, .. }) = assets.get(usize::from(asset.0)) else { continue };
            if view.frozen_assets.contains(code) {
                return Err(ControlError::Frozen(account, code.clone()));
            }
            if view.unadmitted_assets.contains(code) {
                return Err(ControlError::NotAdmitted(account, code.clone()));
            }
            limited_key.map_or(Ok(()), |key| check_limited_key(key, record, payer.get_audit().timestamp_ms))?;
            let (available, held) = (find_amount(&view.available, record), find_amount(&view.held, record));
            if required > available && !view.hides_amounts && (held > 0 || !self.checks_only_held_balances) {
                let [required, available, held] =
                    [required, available, held].map(|units| format_amount(Amount(units), *decimals).into());
                return Err(ControlError::InsufficientFunds {
                    account,
                    asset_code: code[..].into(),
                    required,
                    available,
                    held,
                });
            }
        }
        Ok(())
    }
}
