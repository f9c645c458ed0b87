//! The methods of the module, and their JSON results.

use serde::Deserialize;
use serde_json::{Value, json};
use tilbury_api::{AmountView, FinalityMode, ReceiptPage, ReceiptView, ServerMessage};
use tilbury_light::{CatchUpPage, CheckpointFile, FinalityRule, LightClient, Settings, Verified, VerifyError};
use tilbury_types::{Address, AssetRecord, Genesis, Proof, decode, encode};

use crate::comparison::compare_claims;
use crate::error::CallError;
use crate::offers;
use crate::payment::{build_payment, format_address};
use crate::settlement::advance_settlement;
use crate::state::{decode_state, encode_state};

/// A client, and the assets of its genesis document, which give amounts their precision.
pub(crate) struct Session {
    client: LightClient,
    assets: Vec<AssetRecord>,
    /// The later `assets` are from governance proofs, which can be of an abandoned fork.
    genesis_asset_count: usize,
    /// The option `operatorKey`. It replaces the key of a restored state, which can have leaked.
    operator_key: Option<Address>,
    /// The keys that were replaced. An outdated program that passes one does not pin it again.
    replaced_keys: Vec<Address>,
    /// The genesis time of a chain that starts from an exported state, and so lacks the earlier receipts.
    export_time_ms: Option<u64>,
    /// See [`tilbury_types::Genesis::has_earlier_orders`].
    has_earlier_orders: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct CreateOptions {
    genesis: String,
    #[serde(default)]
    finality: FinalityMode,
    max_clock_drift_ms: Option<u64>,
    operator_key: Option<Address>,
}

/// Runs the method `name`. The output is JSON, except that of `get_state` and `get_conflict`.
pub(crate) fn call_method(
    session: &mut Option<Session>,
    name: &[u8],
    input: &[u8],
    now_ms: u64,
) -> Result<Vec<u8>, CallError> {
    let Some(session) = session else {
        // The first call is `create`.
        return Ok(session.insert(Session::create(input)?).describe_status().to_string().into_bytes());
    };
    let chain_id = *session.client.get_chain_id();
    let output = match name {
        b"get_state" => return Ok(encode_state(&session.client, &session.replaced_keys)),
        b"get_conflict" => return Ok(session.client.get_conflict().map(encode).unwrap_or_default()),
        b"advance_settlement" => {
            return advance_settlement(chain_id, session.export_time_ms, &session.assets, input, now_ms);
        }
        b"get_status" => session.describe_status(),
        b"restore_state" => session.restore_state(input)?,
        b"merge_state" => session.merge_state(input)?,
        b"import_checkpoint" => {
            let file = CheckpointFile::from_bytes(input).map_err(CallError::from_input)?;
            let was_frozen = session.client.get_conflict().is_some();
            session.client.import_checkpoint(&file, now_ms).map_err(CallError::from_input)?;
            if was_frozen {
                session.assets.truncate(session.genesis_asset_count);
            }
            session.describe_status()
        }
        b"verify_proof" => session.verify_proof(&decode(input).map_err(VerifyError::Decode)?, now_ms)?,
        b"compare_claims" => compare_claims(&mut session.client, input, now_ms)?,
        b"verify_catch_up_page" => session.verify_catch_up_page(input, now_ms)?,
        b"verify_receipt_page" => session.verify_receipt_page(input, now_ms)?,
        b"verify_message" => session.verify_message(input, now_ms)?,
        b"format_address" => format_address(input)?,
        b"derive_keys" => crate::order_keys::derive_keys(&chain_id, session.has_earlier_orders, input)?,
        b"build_payment" => build_payment(&chain_id, &session.assets, input)?,
        b"format_hold_request" => offers::format_hold_request(chain_id, &session.assets, input)?,
        b"parse_hold_request" => offers::parse_hold_request(chain_id, &session.assets, input)?,
        b"describe_quote" => offers::describe_quote(chain_id, &session.assets, input)?,
        b"build_exchange" => offers::build_exchange(chain_id, &session.assets, input)?,
        b"verify_hold" => offers::verify_hold(&mut session.client, &session.assets, input, now_ms)?,
        b"verify_holder" => offers::describe_holder(&mut session.client, input, now_ms)?,
        b"list_assets" => session.assets.iter().map(|record| record.code.as_str()).collect(),
        _ => return Err(CallError::from_input("unknown method")),
    };
    Ok(output.to_string().into_bytes())
}

impl Session {
    fn create(input: &[u8]) -> Result<Self, CallError> {
        let options: CreateOptions = serde_json::from_slice(input)
            .map_err(|error| CallError::from_input(format_args!("invalid options: {error}")))?;
        let genesis: Genesis = serde_json::from_str(&options.genesis)
            .map_err(|error| CallError::from_input(format_args!("invalid genesis: {error}")))?;
        let settings = Settings {
            finality_rule: match options.finality {
                FinalityMode::DirectChild => FinalityRule::DirectChild,
                FinalityMode::Commit => FinalityRule::Commit,
            },
            max_clock_drift_ms: options.max_clock_drift_ms.unwrap_or(Settings::default().max_clock_drift_ms),
            operator_key: options.operator_key.or(Some(genesis.authority)),
        };
        let client = LightClient::from_genesis(&genesis).map_err(CallError::from_input)?.with_settings(settings);
        Ok(Self {
            client,
            export_time_ms: genesis.is_exported().then_some(genesis.parameters.genesis_time_ms),
            has_earlier_orders: genesis.has_earlier_orders(),
            genesis_asset_count: genesis.assets.len(),
            assets: genesis.assets,
            operator_key: options.operator_key,
            replaced_keys: Vec::new(),
        })
    }

    fn restore_state(&mut self, input: &[u8]) -> Result<Value, CallError> {
        let (client, mut replaced_keys) = decode_state(input)?;
        let (chain_id, expected_id) = (client.get_chain_id(), self.client.get_chain_id());
        if chain_id != expected_id {
            return Err(CallError::from_input(format_args!("state is for chain {chain_id}, expected {expected_id}")));
        }
        let settings = *client.get_settings();
        let operator_key = self.operator_key.filter(|key| !replaced_keys.contains(key)).or(settings.operator_key);
        replaced_keys.extend(settings.operator_key.filter(|key| Some(*key) != operator_key));
        self.replaced_keys = replaced_keys;
        self.client = client.with_settings(Settings { operator_key, ..settings });
        Ok(self.describe_status())
    }

    /// Continues with the higher of the client and its copy in `input`. A conflict of the copy, or with it, freezes.
    fn merge_state(&mut self, input: &[u8]) -> Result<Value, CallError> {
        let (copy, _) = decode_state(input)?;
        self.client.cross_check(&copy)?;
        if copy.get_finalized_height() > self.client.get_finalized_height() {
            self.client = copy;
        }
        Ok(self.describe_status())
    }

    fn describe_status(&self) -> Value {
        let finalized = self.client.get_finalized();
        json!({
            "chain_id": self.client.get_chain_id(),
            "finalized_height": finalized.get_height(),
            "finalized_hash": finalized.get_id().hash,
            "finalized_timestamp_ms": finalized.get_timestamp_ms(),
            "slot_duration_ms": self.client.get_parameters().slot_duration_ms,
            "protocol_version": finalized.get_header().protocol_version,
            "known_term": self.client.get_known_term(),
            "expiry_ms": self.client.get_expiry_ms(),
            "operator_key": self.client.get_settings().operator_key,
            "is_frozen": self.client.get_conflict().is_some(),
            "export_time_ms": self.export_time_ms,
        })
    }

    fn verify_proof(&mut self, proof: &Proof, now_ms: u64) -> Result<Value, VerifyError> {
        let verified = self.client.verify_proof(proof, now_ms)?;
        let block = verified.get_block();
        let mut output = json!({ "height": block.get_height(), "hash": block.get_id().hash, "timestamp_ms": block.get_timestamp_ms() });
        match &verified {
            Verified::Header(_) => {}
            Verified::Receipts(verified) => {
                let views = verified.get_receipts().iter().map(|receipt| ReceiptView::new(&self.assets, receipt));
                output["receipts"] = json!(views.collect::<Vec<_>>());
            }
            Verified::Governance(governance) => {
                let (height, state) = (block.get_height().previous().unwrap_or_default(), governance.get_state());
                // Assets are never removed, and their codes and precisions never change.
                self.assets.splice(..self.assets.len().min(state.assets.len()), state.assets.iter().cloned());
                output["governance"] = json!(tilbury_api::GovernanceView::new(height, state));
            }
            Verified::Account(account) => {
                let record = account.get_record().cloned().unwrap_or_default();
                let balances =
                    record.balances.iter().map(|(asset, amount)| AmountView::new(&self.assets, *asset, *amount));
                let lanes = (record.incoming_sequences.iter())
                    .map(|(lane, sequence)| json!({ "lane": lane, "incoming_sequence": sequence }));
                output["account"] = json!({
                    "address": account.get_address(),
                    "balances": balances.collect::<Vec<_>>(),
                    "outgoing_sequence": record.outgoing_sequence,
                    "lanes": lanes.collect::<Vec<_>>(),
                });
            }
        }
        Ok(output)
    }

    fn verify_catch_up_page(&mut self, input: &[u8], now_ms: u64) -> Result<Value, VerifyError> {
        let progress = self.client.verify_page(&CatchUpPage::from_bytes(input)?, now_ms)?;
        Ok(json!({ "is_complete": progress.is_complete }))
    }

    /// Verifies all proofs of a page. Unless a proof freezes the client, a refusal undoes the proofs before it.
    fn verify_receipt_page(&mut self, input: &[u8], now_ms: u64) -> Result<Value, VerifyError> {
        self.client.check_usable(now_ms)?;
        let (page, previous_client): (ReceiptPage, _) = (decode(input)?, self.client.clone());
        let result: Result<Value, _> =
            page.proofs.into_iter().map(|proof| self.verify_proof(&Proof::Payment(proof), now_ms)).collect();
        if result.is_err() && self.client.get_conflict().is_none() {
            self.client = previous_client;
        }
        result
    }

    fn verify_message(&mut self, input: &[u8], now_ms: u64) -> Result<Value, CallError> {
        let proof = match decode(input).map_err(VerifyError::Decode)? {
            ServerMessage::Payment(proof) => Proof::Payment(proof),
            ServerMessage::Multiproof(proof) => Proof::Payment(proof.to_payment_proof().map_err(VerifyError::from)?),
            ServerMessage::PendingReceipts { .. } | ServerMessage::PendingHeader(_) => {
                let message = "gateway sent pending receipts, which this verifier does not request".into();
                return Err(CallError { message, recovery: Some("change_gateway") });
            }
            ServerMessage::Handoff(proof) => Proof::Handoff(proof),
            ServerMessage::Finality(proof) => Proof::Finality(proof),
            ServerMessage::Account(proof) => Proof::Account(proof),
            ServerMessage::CatchUp(page) => {
                return Ok(self.verify_catch_up_page(&page, now_ms).map(|_| Value::Null)?);
            }
            ServerMessage::Heartbeat { .. } => return Ok(Value::Null),
            ServerMessage::Error(error) => {
                let message = format!("gateway ended the subscription: {error}");
                return Err(CallError { message, recovery: Some("change_gateway") });
            }
        };
        Ok(self.verify_proof(&proof, now_ms)?)
    }
}
