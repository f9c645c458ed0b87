//! Frees the accounts and keys of a state that a downloaded snapshot replaces, so that a node never holds two ledgers.

use std::sync::Arc;

use crate::FinalizedState;
use crate::state::State;
use crate::state::accounts::AccountStore;
use crate::state::key_table::KeyTable;

impl State {
    pub(crate) fn copy_without_accounts(&self) -> (Self, AccountStore) {
        let store = AccountStore::with_capacity(0);
        (Self { accounts: Arc::clone(store.get_newest()), keys: KeyTable::default(), ..self.clone() }, store)
    }
}

impl FinalizedState {
    /// Releases this view's reference to the accounts. Afterwards it finds no account, and proves nothing.
    pub fn release_accounts(&mut self) {
        *self = Self {
            state: Arc::new(self.state.copy_without_accounts().0),
            provable: None,
            earlier_provables: Arc::default(),
        };
    }
}
