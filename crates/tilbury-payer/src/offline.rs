//! Builds the unsigned transactions of a reconciled batch.

use tilbury_types::{Action, Amount, GovernanceState, MAX_OFFLINE_VALIDITY_MS};

use super::error::PayError;
use super::identity::{BatchSigner, OFFLINE_EXPIRY_STEP_MS, iterate_max_fees};
use super::plan::{Plan, RowState};
use super::row::Row;
use super::transaction_file::FileRow;

/// Maximum of [`OfflineTerms::day_count`].
pub const MAX_OFFLINE_DAY_COUNT: u64 = MAX_OFFLINE_VALIDITY_MS / OFFLINE_EXPIRY_STEP_MS;

/// What determines the expiry and the maximum fee of offline transactions.
#[derive(Clone, Debug)]
pub struct OfflineTerms {
    /// The transactions expire at this midnight UTC after the latest final block, from 1 to [`MAX_OFFLINE_DAY_COUNT`].
    pub day_count: u64,
    /// The current fees.
    pub governance: GovernanceState,
}

impl OfflineTerms {
    /// Returns the lowest power of ten that covers the fee and the account price, and the price again for a transfer,
    /// whose recipient can be new.
    fn choose_max_fee(&self, action: &Action) -> Option<Amount> {
        let index = usize::from(action.get_fee_asset().0);
        let (fee, price) = (self.governance.assets.get(index)?.fee.0, self.governance.account_prices.get(index)?.0);
        let price_count = if matches!(action, Action::Transfer(_)) { 2 } else { 1 };
        iterate_max_fees().find(|max_fee| max_fee.0 >= fee.saturating_add(price.saturating_mul(price_count)))
    }

    /// Returns `rows` as offline transactions. It takes an earlier expiry if the ID of one of them `is_used`.
    pub(super) fn build_rows(
        &self,
        signer: &BatchSigner,
        (rows, plan): (&[Row], &Plan),
        now_ms: u64,
        is_used: impl Fn(&FileRow) -> bool,
    ) -> Result<Vec<FileRow>, PayError> {
        for day_count in (1..=self.day_count.min(MAX_OFFLINE_DAY_COUNT)).rev() {
            let valid_until_ms = (now_ms / OFFLINE_EXPIRY_STEP_MS + day_count) * OFFLINE_EXPIRY_STEP_MS;
            let build_row = |(Row { line_number, action }, state): (&Row, &RowState)| {
                let occurrence =
                    if let RowState::Payable { occurrence, .. } = state { Some(*occurrence) } else { None };
                let max_fee = self.choose_max_fee(action).ok_or(PayError::UnknownFee(*line_number))?;
                let body = signer.build_body(action, occurrence.unwrap_or(0), valid_until_ms, Some(max_fee));
                Ok(FileRow { line_number: *line_number, is_sent: occurrence.is_none(), body, signatures: [].into() })
            };
            let file_rows: Vec<_> = rows.iter().zip(&plan.rows).map(build_row).collect::<Result<_, PayError>>()?;
            if !file_rows.iter().any(|row| !row.is_sent && is_used(row)) {
                return Ok(file_rows);
            }
        }
        Err(PayError::ExpiriesUsed(self.day_count))
    }
}
