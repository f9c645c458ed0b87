//! The records of many accounts.

use tilbury_api::{AccountsProof, AccountsRequest, MAX_PROVEN_ACCOUNT_COUNT, paths};
use tilbury_light::{Recovery, VerifiedAccount, VerifyError};
use tilbury_types::{AccountProof, Address, encode};

use super::QueryClient;
use crate::error::Failure;
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms, limit_response_time};

/// Checks that `proof` connects each of `addresses` to the state root of its header. It does not verify that header.
pub fn check_account_paths(proof: &AccountsProof, addresses: &[Address]) -> Result<(), GatewayError> {
    let state_root = Some(proof.header.get_proven_header().state_root);
    let is_valid = proof.paths.len() == addresses.len()
        && proof.paths.iter().zip(addresses).all(|(path, address)| path.compute_state_root(address) == state_root);
    if is_valid { Ok(()) } else { Err(GatewayError::InvalidProof(VerifyError::StateRootMismatch)) }
}

impl QueryClient {
    /// As [`QueryClient::fetch_account`], for each of `addresses`, with one request per 256.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_accounts(&mut self, addresses: &[Address]) -> Result<Vec<VerifiedAccount>, ClientError> {
        let mut accounts = Vec::with_capacity(addresses.len());
        for batch in addresses.chunks(MAX_PROVEN_ACCOUNT_COUNT) {
            let mut attempts = self.start_attempts().await?;
            accounts.extend(loop {
                let gateway = self.selector.start_attempt().await;
                let result = self.fetch_account_batch(&gateway, batch).await;
                if let Some(accounts) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                    break accounts;
                }
            });
            if let Some(account) = accounts.last() {
                self.compare_result_block(account.get_block()).await?;
            }
        }
        Ok(accounts)
    }

    async fn fetch_account_batch(
        &mut self,
        gateway: &Gateway,
        addresses: &[Address],
    ) -> Result<Vec<VerifiedAccount>, Failure> {
        // With commit certificates, the client's header can be one above every finalized one.
        let min_height = self.light_client.get_finalized_height().previous().unwrap_or_default();
        let request = encode(&AccountsRequest { min_height, addresses: addresses.into() });
        let response = gateway.post_binary(paths::ACCOUNT_PROOFS, request);
        let proof: AccountsProof = limit_response_time(self.get_response_timeout(), response).await?;
        check_account_paths(&proof, addresses)?;
        match self.light_client.verify_header(&proof.header, get_unix_time_ms()) {
            Err(error) if error.get_recovery() == Recovery::CatchUp => self.apply_pages(gateway).await?,
            result => _ = result?,
        }
        let mut accounts = Vec::with_capacity(addresses.len());
        for (&address, path) in addresses.iter().zip(proof.paths) {
            let proof = AccountProof { header: proof.header.clone(), address, path };
            let account = self.light_client.verify_account(&proof, &address, get_unix_time_ms())?;
            self.check_timestamp(account.get_block().get_timestamp_ms())?;
            accounts.push(account);
        }
        Ok(accounts)
    }
}
