//! `tilbury light verify`

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tilbury_client::{ClientError, GatewayPool, QueryClient, QueryConfig, get_unix_time_ms, read_small_file};
use tilbury_consumer::open_state_store;
use tilbury_keys::resolve_secret_argument;
use tilbury_light::{Recovery, VerifyError};
use tilbury_types::{FinalityProof, Header, HeaderProof, Proof};

use super::StateArguments;
use super::report::print_verified;
use crate::commands::client_arguments::{GenesisArguments, check_chain, explain_error};
use crate::commands::statement::decode_proof_file;
use crate::output::Output;

/// Verify that a proof file shows a payment that was made. A valid proof of a higher block advances the state.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury light verify --state light.state --genesis genesis.json payment.proof
  tilbury light verify --state light.state --genesis genesis.json --gateway http://127.0.0.1:7402 last-year.proof")]
pub(super) struct Arguments {
    #[command(flatten)]
    state: StateArguments,
    /// The proof, as `--proof` writes it and the gateway's /v1/proofs endpoints serve it.
    proof: PathBuf,
    /// The genesis document. Without it, amounts are printed in base units and assets by index.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Gateways that link a proof of any age to the current chain. They need no trust. Without one, the check is offline,
    /// and the proof must be as recent as the state.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    gateways: Vec<String>,
    /// Exit with 0 for every valid proof, also one of a failed transfer, a staking action, an account or a block.
    #[arg(long)]
    any_proof: bool,
}

impl Arguments {
    pub(super) fn verify_proof(&self, output: Output) -> anyhow::Result<()> {
        let (path, state_path) = (&self.proof, &self.state.state);
        let (mut proof, _) =
            decode_proof_file(&read_small_file(path)?).with_context(|| format!("{} is not a proof", path.display()))?;
        let chain =
            self.genesis.clone().map(|genesis| GenesisArguments { genesis, assets: None }.read_chain()).transpose()?;
        chain.as_ref().map_or(Ok(()), |(genesis, _)| check_chain(state_path, genesis))?;
        let is_renewed = !self.gateways.is_empty();
        if is_renewed {
            proof = self.renew_proof(proof)?;
        }
        let store = open_state_store(state_path)?;
        let mut light_client = store.load_light_client()?;
        let previous_state = light_client.clone();
        let result = light_client.verify_proof(&proof, get_unix_time_ms());
        if light_client != previous_state {
            store.save_light_client(&light_client)?;
        }
        let verified = result.map_err(|error| self.explain_refusal(error, &proof))?;
        let (assets, anchor) =
            (chain.map(|(_, assets)| assets.records), is_renewed.then(|| light_client.get_finalized()));
        print_verified(&verified, &assets.unwrap_or_default(), anchor, self.any_proof, output)
    }

    /// Replaces the signatures of `proof`, whose keys may have retired, with a current proof of the same header.
    fn renew_proof(&self, mut proof: Proof) -> anyhow::Result<Proof> {
        let header_proof = match &mut proof {
            Proof::Payment(proof) => &mut proof.header,
            Proof::Account(proof) => &mut proof.header,
            Proof::Governance(proof) => &mut proof.header,
            Proof::Finality(proof) => return self.fetch_current_proof(proof.get_proven_header()).map(Proof::Finality),
            Proof::Handoff(_) | Proof::Checkpoint(_) => bail!("--gateway cannot renew the proof of a validator set"),
        };
        *header_proof = HeaderProof::Finality(self.fetch_current_proof(header_proof.get_proven_header())?);
        Ok(proof)
    }

    fn fetch_current_proof(&self, header: &Header) -> anyhow::Result<FinalityProof> {
        let (pool, store) = (GatewayPool::new(&self.gateways)?, open_state_store(&self.state.state)?);
        let mut client = QueryClient::with_store(pool, store, QueryConfig::default())?;
        let saved = header.compute_id();
        let current_proof = (self.state.run_query(client.fetch_finality_proof(saved.height))).with_context(|| {
            format!("cannot tell whether the proof is valid, without a proof of block {}", saved.height)
        })?;
        let final_hash = current_proof.get_proven_header().compute_hash();
        ensure!(
            final_hash == saved.hash,
            "the proof is invalid: it names block {} at height {}, but the chain's final block there is {final_hash}",
            saved.hash,
            saved.height
        );
        Ok(current_proof)
    }

    fn explain_refusal(&self, error: VerifyError, proof: &Proof) -> anyhow::Error {
        let header_proof = match proof {
            Proof::Payment(proof) => Some(&proof.header),
            Proof::Account(proof) => Some(&proof.header),
            Proof::Governance(proof) => Some(&proof.header),
            _ => None,
        };
        // An ancestry path leads to one header, and so stops verifying when the state advances.
        let may_be_outdated = matches!(header_proof, Some(HeaderProof::Ancestry(_)))
            && matches!(error, VerifyError::AncestryMismatch { .. });
        let advice = match error.get_recovery() {
            Recovery::ImportCheckpoint => return explain_error(ClientError::Unusable(error), Some(&self.state.state)),
            Recovery::CatchUp => "the proof is from a later term than the state; run `tilbury light sync`",
            Recovery::ChangeGateway if !may_be_outdated => "the proof is invalid",
            _ => "the proof is older than the state, so it cannot be checked offline; pass --gateway",
        };
        anyhow::Error::new(error).context(advice)
    }
}
