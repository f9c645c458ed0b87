//! The file of initial balances, which has the format of a payment file and no limit on its size.

use std::fs::File;
use std::path::Path;

use rayon::slice::ParallelSliceMut;
use tilbury_payment_file::{PaymentFileError, PaymentRow, SkipCause, Uninterpreted, stream_payment_file};
use tilbury_types::{Allocation, AssetRecord};

/// Returns the balances of the file `path`, ordered by address and asset so that the order of the rows has no effect.
pub(crate) fn read_balances(
    path: &Path,
    assets: &[AssetRecord],
    report_progress: impl Fn(f64),
) -> Result<Vec<Allocation>, String> {
    // An item has the size of an `Allocation`, so the result takes over this memory.
    let mut balances = Vec::new();
    let collect_rows = |rows: &[PaymentRow], uninterpreted: &[Uninterpreted]| {
        balances.extend(rows.iter().map(|PaymentRow { line_number, transfer }| {
            (transfer.recipient, transfer.asset, u32::try_from(*line_number).unwrap_or(u32::MAX), transfer.amount)
        }));
        // The file has no control total, and a title such as "in thousands" changes every balance.
        let can_change_balance = |part: &&Uninterpreted| {
            matches!(
                part,
                Uninterpreted::Column { .. }
                    | Uninterpreted::Row {
                        cause: SkipCause::NoRecipient | SkipCause::Title | SkipCause::AnnotatedTotal,
                        ..
                    }
            )
        };
        uninterpreted.iter().find(can_change_balance).cloned().map(PaymentFileError::MissingTotal).map_or(Ok(()), Err)
    };
    let read_file = || stream_payment_file(File::open(path)?, assets, collect_rows, report_progress);
    read_file().map_err(|error| {
        // The reader's errors name options of `tilbury transfer`.
        let has_option = error.to_string().contains(" --");
        let advice = if has_option { "\nA ceremony has no such option, so edit the file." } else { "" };
        format!("{}: {error}{advice}", path.display())
    })?;
    balances.par_sort_unstable();
    if let Some([_, (_, _, line_number, _)]) =
        balances.array_windows().find(|[first, second]| (first.0, first.1) == (second.0, second.1))
    {
        return Err(format!("{}: line {line_number} repeats an account and asset", path.display()));
    }
    Ok(balances.into_iter().map(|(address, asset, _, amount)| Allocation { address, asset, amount }).collect())
}
