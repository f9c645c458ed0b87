//! What a user states about a file whose content does not determine how to read it.

use tilbury_types::AssetId;

use crate::{Column, DecimalSeparator};

/// How to read the cells that a file leaves open.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The asset of rows without an asset cell.
    pub default_asset: Option<AssetId>,
    /// The decimal separator of all amounts. By default, the file's unambiguous amounts determine it.
    pub decimal_separator: Option<DecimalSeparator>,
}

/// Where the payments are in a file whose sheets or columns have other than the default names.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// The sheet to read, if several have content.
    pub sheet_name: Option<String>,
    /// The header cells of columns, in place of their default names.
    pub column_names: Vec<(Column, String)>,
    /// The header cells of columns that change no payment.
    pub ignored_names: Vec<String>,
}
