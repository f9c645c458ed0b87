//! Which headers and terms a node keeps.

use tilbury_types::{ChainParameters, Height, Term};

/// What a node keeps beyond the recent history, which every node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryRetention {
    /// Nothing.
    Recent,
    /// Every header, from which a gateway proves old blocks.
    AllHeaders,
    /// Every header and every term.
    All,
}

impl HistoryRetention {
    /// Returns the retention of an archive, of a gateway, or of any other node.
    pub fn for_role(is_archive: bool, is_gateway: bool) -> Self {
        match (is_archive, is_gateway) {
            (true, _) => Self::All,
            (false, true) => Self::AllHeaders,
            (false, false) => Self::Recent,
        }
    }

    /// Returns the first term that a node at `finalized_height` keeps.
    ///
    /// The recent history has as many blocks as the unbonding period has slots. So it holds every state that a client or a
    /// peer may still trust, and a halt does not shorten it.
    pub fn get_first_term(self, parameters: &ChainParameters, finalized_height: Height) -> Term {
        let block_count = parameters.unbonding_period_ms / parameters.slot_duration_ms;
        match self {
            Self::All => Term(0),
            Self::Recent | Self::AllHeaders => {
                parameters.get_term(Height(finalized_height.0.saturating_sub(block_count)))
            }
        }
    }

    /// Returns the first header that a node at `finalized_height` keeps.
    pub fn get_first_height(self, parameters: &ChainParameters, finalized_height: Height) -> Height {
        match self {
            Self::Recent => parameters.get_root_height(self.get_first_term(parameters, finalized_height)),
            Self::AllHeaders | Self::All => Height(0),
        }
    }
}
