//! The authentication of tokens. It needs only the operators' public keys, so edges and gateways share no state.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::http::HeaderValue;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quick_cache::sync::Cache;
use tilbury_api::{ErrorCode, VerifiedToken};
use tilbury_client::get_unix_time_ms;
use tilbury_types::{Address, ChainId, Domain, Hash, hash_bytes};

use super::{AccessConfig, SignerCache, VerifiedGrant};
use crate::ServerConfigError;
use crate::failure::{Failure, Result};
use crate::watched_files::WatchedFiles;

const MAX_CACHED_TOKEN_COUNT: usize = 16_384;

pub(crate) struct TokenVerifier {
    operators: Vec<Address>,
    pub(crate) revoked_ids: Option<Arc<WatchedFiles<HashSet<Hash>>>>,
    pub(crate) signers: SignerCache,
    /// The authentic tokens, by the hash of their `Authorization` header.
    grants: Cache<Hash, Arc<VerifiedGrant>>,
}

fn refuse_token(cause: impl std::fmt::Display) -> Failure {
    Failure::new(ErrorCode::Unauthorized, format!("the access token is refused: {cause}"))
}

/// Returns the token of the `Bearer` scheme (RFC 6750), or the password of the `Basic` scheme (RFC 7617).
fn parse_authorization(header: &HeaderValue) -> Option<String> {
    let (scheme, credentials) = header.to_str().ok()?.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.trim().into()),
        "basic" => {
            Some(str::from_utf8(&BASE64_STANDARD.decode(credentials.trim()).ok()?).ok()?.split_once(':')?.1.into())
        }
        _ => None,
    }
}

/// Returns the ID, or the error, of each line of a revocation file that has more than a comment.
fn parse_lines(contents: &[Vec<u8>]) -> Vec<std::result::Result<Hash, String>> {
    let text = String::from_utf8_lossy(&contents[0]);
    let ids = text.trim_start_matches('\u{feff}').lines().map(|line| line.split('#').next().unwrap_or_default().trim());
    let parse_id = |(number, id): (usize, &str)| id.parse().map_err(|_| format!("line {number} is not a token's ID"));
    (1..).zip(ids).filter(|(_, id)| !id.is_empty()).map(parse_id).collect()
}

fn open_revocation_file(path: PathBuf) -> std::result::Result<Arc<WatchedFiles<HashSet<Hash>>>, ServerConfigError> {
    let mut file =
        WatchedFiles::<HashSet<Hash>>::open(vec![path], |contents| parse_lines(contents).into_iter().collect())?;
    file.apply_valid_parts = |ids, contents| ids.extend(parse_lines(contents).into_iter().flatten());
    Ok(Arc::new(file))
}

impl TokenVerifier {
    /// Returns the verifier of a server at `listen_address`, or `None` if that server is open.
    pub(crate) fn load(
        config: Option<&AccessConfig>,
        listen_address: SocketAddr,
    ) -> std::result::Result<Option<Arc<Self>>, ServerConfigError> {
        let config = match config {
            None if !listen_address.ip().is_loopback() => return Err(ServerConfigError::MissingAccess(listen_address)),
            None | Some(AccessConfig::Open) => return Ok(None),
            Some(AccessConfig::Restricted(config)) => config,
        };
        if config.operators.is_empty() {
            return Err(ServerConfigError::MissingOperator);
        }
        let revoked_ids = config.revocation_file.clone().map(open_revocation_file).transpose()?;
        Ok(Some(Arc::new(Self {
            operators: config.operators.clone(),
            revoked_ids,
            signers: SignerCache::new(),
            grants: Cache::new(MAX_CACHED_TOKEN_COUNT),
        })))
    }

    /// Returns the grant in a request's `Authorization` header. The caller must also [`Self::check_validity`].
    pub(crate) fn verify_header(&self, header: Option<&HeaderValue>, chain_id: ChainId) -> Result<Arc<VerifiedGrant>> {
        let header = header.ok_or_else(|| {
            Failure::new(
                ErrorCode::Unauthorized,
                "this gateway needs an access token: use the URL https://NAME:TOKEN@HOST",
            )
        })?;
        let key = hash_bytes(Domain::AccessGrant, &[header.as_bytes()]);
        if let Some(grant) = self.grants.get(&key) {
            return Ok(grant);
        }
        let text = parse_authorization(header).ok_or_else(|| refuse_token("expected the scheme Basic or Bearer"))?;
        let token: VerifiedToken = text.parse().map_err(refuse_token)?;
        let (operator, content) = (token.operator, &token.grant);
        if !self.operators.contains(&operator) {
            return Err(refuse_token(format!("its signer {operator} is not an operator of this gateway")));
        }
        if content.chain_id != chain_id {
            return Err(refuse_token(format!("it is for chain {}, expected {chain_id}", content.chain_id)));
        }
        let grant = Arc::new(VerifiedGrant::new(token));
        self.grants.insert(key, grant.clone());
        Ok(grant)
    }

    /// Fails while a token may be accepted although its operator has tried to revoke it.
    pub(crate) fn check_revocation_file(&self) -> Result<()> {
        if self.revoked_ids.as_ref().is_some_and(|file| file.has_failed()) {
            let message = "revocation_file is unreadable, or has an invalid line; the log names the cause";
            return Err(Failure::new(ErrorCode::Internal, message));
        }
        Ok(())
    }

    /// Fails once `grant` has expired or is revoked.
    pub(crate) fn check_validity(&self, grant: &VerifiedGrant) -> Result<()> {
        if let Some(age_ms) = get_unix_time_ms().checked_sub(grant.token.grant.expires_ms) {
            return Err(refuse_token(format!("it expired {} s ago", age_ms / 1000)));
        }
        if self.revoked_ids.as_ref().is_some_and(|ids| ids.get_value().contains(&grant.token.id)) {
            return Err(refuse_token("its operator has revoked it"));
        }
        Ok(())
    }
}
