//! Comparison of a file's rows of totals with its payments.

use std::collections::BTreeMap;

use tilbury_api::format_amount;
use tilbury_types::{Amount, AssetId, AssetRecord};

use super::amount::{DecimalSeparator, parse_amount_cell, remove_float_error};
use super::currency::check_markers;
use super::{PaymentFileError, PaymentRow, RowProblem, RowProblems};

type Sums = BTreeMap<AssetId, u128>;

/// A row that states a total.
pub(super) struct Total {
    pub(super) line_number: u64,
    pub(super) asset: Option<AssetId>,
    pub(super) amount_cell: String,
    pub(super) format_labels: Vec<String>,
    pub(super) separator: Option<DecimalSeparator>,
    pub(super) is_grand_total: bool,
}

/// The sums of the payments so far, and the rows of totals.
#[derive(Default)]
pub(super) struct Totals {
    file_sums: Sums,
    section_sums: Sums,
    is_section_closed: bool,
    /// Each total with the sums of the payments since the previous totals.
    totals: Vec<(Total, Sums)>,
}

impl Totals {
    /// Adds the next `payments` of the file, and the `totals` among them.
    pub(super) fn add_rows(&mut self, payments: &[PaymentRow], totals: Vec<Total>) {
        let mut totals = totals.into_iter().peekable();
        for PaymentRow { line_number, transfer } in payments {
            while let Some(total) = totals.next_if(|total| total.line_number < *line_number) {
                self.add_total(total);
            }
            self.add_payment(transfer.asset, transfer.amount);
        }
        totals.for_each(|total| self.add_total(total));
    }

    fn add_payment(&mut self, asset: AssetId, amount: Amount) {
        if std::mem::take(&mut self.is_section_closed) {
            self.section_sums.clear();
        }
        for sums in [&mut self.file_sums, &mut self.section_sums] {
            *sums.entry(asset).or_default() += u128::from(amount.0);
        }
    }

    fn add_total(&mut self, total: Total) {
        self.is_section_closed = true;
        let section_sums = if total.is_grand_total { Sums::new() } else { self.section_sums.clone() };
        self.totals.push((total, section_sums));
    }

    /// Checks that each total is the sum of its section or of the file.
    pub(super) fn check_totals(&self, assets: &[AssetRecord]) -> Result<(), PaymentFileError> {
        let compare_total = |total: &Total, sums: &Sums| {
            let only_asset = sums.keys().next().copied().filter(|_| sums.len() == 1);
            let asset = total.asset.or(only_asset).ok_or(RowProblem::MissingCell("the asset of the total"))?;
            let (record, sum) = (&assets[usize::from(asset.0)], sums.get(&asset).copied().unwrap_or(0));
            check_markers("the number format", &total.format_labels, record)?;
            let stated = parse_amount_cell(&remove_float_error(&total.amount_cell, record), record, total.separator)
                .map_err(|cause| RowProblem::from_invalid_cell("total", &total.amount_cell, cause))?;
            if u128::from(stated.0) == sum {
                return Ok(());
            }
            let sum = Amount(sum.try_into().unwrap_or(u64::MAX));
            let [stated, sum] = [stated, sum].map(|amount| format_amount(amount, record.decimals));
            Err(RowProblem::WrongTotal { stated, sum, asset_code: record.code.clone() })
        };
        let find_problem = |(total, section_sums): &(Total, Sums)| {
            let file_problem = compare_total(total, &self.file_sums).err()?;
            let section_problem = compare_total(total, section_sums).err()?;
            Some((total.line_number, if section_sums.is_empty() { file_problem } else { section_problem }))
        };
        RowProblems(self.totals.iter().filter_map(find_problem).collect()).into_result()
    }
}
