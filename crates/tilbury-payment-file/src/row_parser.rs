//! Turns the rows of a table into payments, and collects the problems of all rows.

use tilbury_client::find_asset;
use tilbury_types::{Address, Amount, AssetId, AssetRecord, Lane, Transfer};

use crate::cell::{
    check_cell_type, check_encoding, get_amount_text, get_format_labels, parse_cell, parse_lane, parse_recipient,
    parse_reference,
};
use crate::column::strip_column_name;
use crate::currency::{check_markers, list_name_markers, list_named_assets};
use crate::error::quote_cell;
use crate::notation::Notations;
use crate::table::{AmountSplit, Row, RowKind, Table, contains_address};
use crate::totals::{Total, Totals};
use crate::workbook::CellType;
use crate::{
    AmountCellError, Column, DecimalSeparator, MAX_ROW_COUNT, PaymentFileError, PaymentRow, ReadOptions, RowProblem,
    RowProblems, SkipCause, Uninterpreted, amount,
};

/// Returns the payments of `table`, and the rows that were skipped.
pub(super) fn parse_rows(
    table: &Table,
    assets: &[AssetRecord],
    options: ReadOptions,
) -> Result<(Vec<PaymentRow>, Vec<Uninterpreted>), PaymentFileError> {
    let (conventions, mut totals) = (Conventions::detect(table, assets, options)?, Totals::default());
    if conventions.row_count > MAX_ROW_COUNT {
        return Err(PaymentFileError::TooLarge);
    }
    let parsed = parse_section(table, assets, options, &conventions)?;
    totals.add_rows(&parsed.rows, parsed.totals);
    totals.check_totals(assets).map(|()| (parsed.rows, parsed.skipped_rows))
}

/// The rows of a table whose totals are not checked yet.
pub(super) struct ParsedSection {
    pub(super) rows: Vec<PaymentRow>,
    pub(super) totals: Vec<Total>,
    pub(super) skipped_rows: Vec<Uninterpreted>,
}

/// Parses `table`, which is all or a part of a file with `conventions`.
pub(super) fn parse_section(
    table: &Table,
    assets: &[AssetRecord],
    options: ReadOptions,
    conventions: &Conventions,
) -> Result<ParsedSection, PaymentFileError> {
    let (mut parser, mut rows) = (RowParser::new(table, assets, options), Vec::new());
    parser.is_next_column_filled = conventions.is_next_column_filled && !conventions.has_short_row;
    parser.notations.clone_from(&conventions.notations);
    table.visit_rows(|kind, row| {
        let line_number = row.line_number;
        rows.extend(parser.parse_row(kind, row).map(|transfer| PaymentRow { line_number, transfer }));
        Ok(())
    })?;
    RowProblems(parser.problems).into_result()?;
    Ok(ParsedSection { rows, totals: parser.totals, skipped_rows: parser.skipped_rows })
}

/// What the rows of a file have in common.
#[derive(Default)]
pub(super) struct Conventions {
    row_count: usize,
    notations: Notations,
    has_short_row: bool,
    is_next_column_filled: bool,
}

impl Conventions {
    pub(super) fn detect(
        table: &Table,
        assets: &[AssetRecord],
        options: ReadOptions,
    ) -> Result<Self, PaymentFileError> {
        let (parser, mut conventions) = (RowParser::new(table, assets, options), Self::default());
        table.visit_rows(|kind, row| {
            conventions.row_count += usize::from(matches!(kind, RowKind::Payment | RowKind::Total | RowKind::Text));
            if kind == RowKind::Payment {
                conventions.has_short_row |= !row.has_all_cells();
                conventions.is_next_column_filled |= row.detect_amount_split(assets) == Some(AmountSplit::Impossible);
                if let (Ok(asset), Some(cell)) = (parser.parse_asset(row), row.get_cell(Column::Amount))
                    && row.get_cell_type(Column::Amount).is_none()
                    && let Some((separator, length)) = amount::detect_separator(cell, &assets[usize::from(asset.0)])
                {
                    conventions.notations.record_amount(asset, separator, length);
                }
            }
            Ok(())
        })?;
        Ok(conventions)
    }

    pub(super) fn merge_from(&mut self, other: Self) {
        self.notations.merge_from(other.notations);
        self.row_count += other.row_count;
        self.has_short_row |= other.has_short_row;
        self.is_next_column_filled |= other.is_next_column_filled;
    }
}

struct RowParser<'a> {
    assets: &'a [AssetRecord],
    options: ReadOptions,
    /// The currency symbols in the header of the amounts.
    header_labels: Vec<String>,
    /// The assets that the titles name, or else the latest row of text that names any.
    title_assets: Vec<AssetId>,
    notations: Notations,
    /// Whether the file shows that its author fills the column after the amount, and omits no cell. A split amount
    /// then makes its row too long.
    is_next_column_filled: bool,
    totals: Vec<Total>,
    problems: Vec<(u64, RowProblem)>,
    skipped_rows: Vec<Uninterpreted>,
}

impl<'a> RowParser<'a> {
    fn new(table: &Table, assets: &'a [AssetRecord], options: ReadOptions) -> Self {
        let (title_assets, notations, totals, problems, skipped_rows) = Default::default();
        let markers = list_name_markers(table.get_amount_name(), assets);
        let header_labels = Vec::from_iter(markers.iter().map(|marker| strip_column_name(marker).to_owned()));
        let header_asset = header_labels.iter().find_map(|label| find_asset(assets, label));
        let options = ReadOptions { default_asset: options.default_asset.or(header_asset), ..options };
        Self {
            assets,
            options,
            header_labels,
            title_assets,
            notations,
            skipped_rows,
            is_next_column_filled: false,
            totals,
            problems,
        }
    }

    /// Returns the row's payment if it is one, and records all of its problems.
    fn parse_row(&mut self, kind: RowKind, row: &Row) -> Option<Transfer> {
        let result = match kind {
            // Excel takes its delimiter from this line.
            RowKind::Title if row.join_cells().strip_prefix("sep=").is_some_and(|delimiter| delimiter.len() <= 1) => {
                Ok(())
            }
            RowKind::Title => self.check_title(row).map(|()| self.skip_row(row, SkipCause::Title)),
            RowKind::Text if row.is_other_header(self.assets) => Err(RowProblem::SecondHeader),
            RowKind::Text => {
                let named_assets = list_named_assets(&row.join_cells(), self.assets);
                if !named_assets.is_empty() {
                    self.title_assets = named_assets;
                }
                row.check_quotes().map(|()| self.skip_row(row, SkipCause::NoRecipient))
            }
            RowKind::Header => {
                row.check_quotes().and(check_encoding("the header", row.get_cell(Column::Amount).unwrap_or_default()))
            }
            RowKind::Total => row.check_quotes().and(row.check_cell_count()).and_then(|()| self.parse_total(row)),
            RowKind::Payment if self.has_zero_amount(row) => {
                row.check_quotes().and(row.check_cell_count()).map(|()| self.skip_row(row, SkipCause::ZeroAmount))
            }
            RowKind::Payment if row.is_hidden() => Err(RowProblem::HiddenRow),
            RowKind::Payment => return self.parse_payment(row),
        };
        self.record_problem(row, result);
        None
    }

    fn check_title(&mut self, row: &Row) -> Result<(), RowProblem> {
        self.title_assets.extend(list_named_assets(&row.join_cells(), self.assets));
        let is_amount = |cell: &str| {
            let is_number =
                |asset| !matches!(amount::parse_amount_cell(cell, asset, None), Err(AmountCellError::Malformed(_)));
            self.assets.iter().any(is_number)
        };
        if row.iterate_cells().any(|cell| cell.contains('\n') && contains_address(cell))
            || (row.iterate_cells().any(|cell| cell.parse::<Address>().is_ok()) && row.iterate_cells().any(is_amount))
            || (row.get_cell(Column::Recipient).is_some_and(contains_address) && row.get_cell(Column::Amount).is_some())
        {
            return Err(RowProblem::PaymentAboveHeader);
        }
        Ok(())
    }

    fn skip_row(&mut self, row: &Row, cause: SkipCause) {
        let (line_number, text) = (row.line_number, quote_cell(&row.join_cells()));
        self.skipped_rows.push(Uninterpreted::Row { line_number, cause, text });
    }

    /// Returns whether the amount of `row` is zero, and is not the start of an amount such as an unquoted `0,50`.
    fn has_zero_amount(&self, row: &Row) -> bool {
        let Ok(asset) = self.parse_asset(row) else { return false };
        let record = &self.assets[usize::from(asset.0)];
        amount::is_zero_amount(&get_amount_text(row, record), record) && !self.is_amount_split(row)
    }

    fn is_amount_split(&self, row: &Row) -> bool {
        match row.detect_amount_split(self.assets) {
            Some(AmountSplit::Likely) => true,
            Some(AmountSplit::Possible) => !self.is_next_column_filled,
            Some(AmountSplit::Impossible) | None => false,
        }
    }

    fn parse_total(&mut self, row: &Row) -> Result<(), RowProblem> {
        let asset = row.get_cell(Column::Asset).and_then(|cell| find_asset(self.assets, cell));
        let checked_cell_count = 1 + usize::from(row.get_cell(Column::Amount).is_some()) + usize::from(asset.is_some());
        if row.iterate_cells().filter(|cell| !cell.is_empty()).count() > checked_cell_count {
            self.skip_row(row, SkipCause::AnnotatedTotal);
        }
        match row.get_cell(Column::Amount) {
            Some(cell) => {
                let is_grand_total = row.iterate_cells().any(|cell| cell.to_lowercase().starts_with("grand total"));
                self.totals.push(Total {
                    line_number: row.line_number,
                    asset,
                    amount_cell: cell.into(),
                    format_labels: get_format_labels(row).into(),
                    separator: self.get_separator(row).or_else(|| self.notations.find_common_separator()),
                    is_grand_total,
                });
            }
            None if row.iterate_cells().any(|cell| cell.contains(char::is_numeric)) => {
                return Err(RowProblem::MissingCell("the amount of the total"));
            }
            None => {}
        }
        Ok(())
    }

    fn parse_payment(&mut self, row: &Row) -> Option<Transfer> {
        self.record_problem(row, row.check_quotes().and(row.check_cell_count()))?;
        let recipient = parse_cell(row, Column::Recipient, "recipient", parse_recipient);
        let recipient = self.record_problem(row, recipient.unwrap_or(Err(RowProblem::MissingCell("recipient"))));
        let asset = self.record_problem(row, self.parse_asset(row));
        let amount = asset.and_then(|asset| self.record_problem(row, self.parse_amount(row, asset)));
        let lane = self.record_problem(row, parse_cell(row, Column::Lane, "lane", parse_lane).unwrap_or(Ok(Lane(0))));
        let reference = self.record_problem(row, parse_reference(row));
        Some(Transfer { recipient: recipient?, lane: lane?, asset: asset?, amount: amount?, reference: reference? })
    }

    fn record_problem<T>(&mut self, row: &Row, result: Result<T, RowProblem>) -> Option<T> {
        result.map_err(|problem| self.problems.push((row.line_number, problem))).ok()
    }

    fn parse_asset(&self, row: &Row) -> Result<AssetId, RowProblem> {
        let find_asset = |cell: &str| find_asset(self.assets, cell).ok_or("is not an asset of this chain");
        parse_cell(row, Column::Asset, "asset", find_asset)
            .unwrap_or(self.options.default_asset.ok_or(RowProblem::MissingCell("asset (or --asset)")))
    }

    fn parse_amount(&self, row: &Row, asset: AssetId) -> Result<Amount, RowProblem> {
        check_cell_type(row, Column::Amount, "amount")?;
        let cell = row.get_cell(Column::Amount).ok_or(RowProblem::MissingCell("amount"))?;
        let record = &self.assets[usize::from(asset.0)];
        check_markers("the header", &self.header_labels, record)?;
        check_markers("the number format", get_format_labels(row), record)?;
        if let Some(title_asset) = self.title_assets.first().filter(|_| !self.title_assets.contains(&asset))
            && row.get_cell(Column::Asset).is_none()
            && self.header_labels.is_empty()
        {
            check_markers("a title", std::slice::from_ref(&self.assets[usize::from(title_asset.0)].code), record)?;
        }
        if self.is_amount_split(row) {
            return Err(RowProblem::SplitAmount(quote_cell(cell)));
        }
        let text = get_amount_text(row, record);
        let result = match amount::parse_amount_cell(&text, record, self.get_separator(row)) {
            Err(AmountCellError::Ambiguous) => {
                amount::parse_amount_cell(&text, record, self.notations.infer_separator(&text, asset, record))
            }
            result => result,
        };
        result.map_err(|cause| RowProblem::from_invalid_cell("amount", cell, cause))
    }

    /// Returns the decimal separator of the amount of `row`, if its type or the user states it.
    fn get_separator(&self, row: &Row) -> Option<DecimalSeparator> {
        match row.get_cell_type(Column::Amount) {
            Some(CellType::Number(_)) => Some(DecimalSeparator::Point),
            _ => self.options.decimal_separator,
        }
    }
}
