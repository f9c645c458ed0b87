//! Comparison of a file's rows of totals with its payments.

use std::collections::BTreeMap;

use tilbury_api::format_amount;
use tilbury_types::{Amount, AssetId, AssetRecord};

use super::amount::{DecimalSeparator, parse_amount_cell, remove_float_error};
use super::currency::check_markers;
use super::error::RowProblem;

type Sums = BTreeMap<AssetId, u128>;

struct Total {
    line_number: u64,
    asset: Option<AssetId>,
    amount_cell: String,
    format_labels: Vec<String>,
    separator: Option<DecimalSeparator>,
    /// The sums of the payments since the previous totals.
    section_sums: Sums,
}

/// The sums of the payments so far, and the rows of totals.
#[derive(Default)]
pub(super) struct Totals {
    file_sums: Sums,
    section_sums: Sums,
    is_section_closed: bool,
    totals: Vec<Total>,
}

impl Totals {
    pub(super) fn add_payment(&mut self, asset: AssetId, amount: Amount) {
        if std::mem::take(&mut self.is_section_closed) {
            self.section_sums.clear();
        }
        for sums in [&mut self.file_sums, &mut self.section_sums] {
            *sums.entry(asset).or_default() += u128::from(amount.0);
        }
    }

    pub(super) fn add_total(
        &mut self,
        line_number: u64,
        asset: Option<AssetId>,
        (amount_cell, format_labels): (&str, &[String]),
        separator: Option<DecimalSeparator>,
        is_grand_total: bool,
    ) {
        self.is_section_closed = true;
        let section_sums = if is_grand_total { Sums::new() } else { self.section_sums.clone() };
        self.totals.push(Total {
            line_number,
            asset,
            amount_cell: amount_cell.into(),
            format_labels: format_labels.into(),
            separator,
            section_sums,
        });
    }

    /// Returns a problem for each total that is the sum neither of its section nor of the file.
    pub(super) fn list_problems(&self, assets: &[AssetRecord]) -> Vec<(u64, RowProblem)> {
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
        let find_problem = |total: &Total| {
            let file_problem = compare_total(total, &self.file_sums).err()?;
            let section_problem = compare_total(total, &total.section_sums).err()?;
            Some((total.line_number, if total.section_sums.is_empty() { file_problem } else { section_problem }))
        };
        self.totals.iter().filter_map(find_problem).collect()
    }
}
