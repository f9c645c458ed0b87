//! A deployed bridge that follows a synthetic chain.

use std::time::Duration;

use alloy::primitives::{Address as EvmAddress, U256};
use alloy::providers::{DynProvider, Provider};
use alloy::rpc::types::{TransactionReceipt, TransactionRequest};
use alloy::sol_types::{SolCall, SolValue};
use tilbury_light::LightClient;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_relay::calldata::{build_witness, convert_parameters, encode_receipts, get_signature};
use tilbury_relay::contract::TilburyBridge::{TilburyBridgeInstance, payOutCall, submitProofCall};
use tilbury_relay::*;
use tilbury_types::*;

use crate::node::{EvmNode, TestToken, start_evm_node};

pub(crate) const BRIDGE_ACCOUNT: Address = Address([2; 32]);
pub(crate) const PERIOD_S: u64 = 3600;
pub(crate) const LIMIT: u64 = 1_000_000;
pub(crate) type Token = TestToken::TestTokenInstance<DynProvider>;

pub(crate) fn connect_partner(node: &EvmNode, account_index: usize) -> Partner {
    create_partner(&node.url, &node.keys[account_index])
}

pub(crate) fn create_partner(url: &str, key: &str) -> Partner {
    Partner::new(build_partner_config(url, key))
}

pub(crate) fn build_partner_config(url: &str, key: &str) -> PartnerConfig {
    PartnerConfig {
        url: url.parse().unwrap(),
        client: alloy::transports::http::reqwest::Client::builder().no_proxy().build().unwrap(),
        signer: key.parse().unwrap(),
        max_fee_per_gas: u128::MAX,
        replacement_timeout: Duration::from_secs(120),
        confirmation_timeout: Duration::from_secs(120),
    }
}

/// Returns the name of the contract's error.
pub(crate) fn get_error_name<T: std::fmt::Debug>(result: Result<T, RelayError>) -> String {
    match result {
        Err(RelayError::Reverted(cause)) => cause.split('(').next().unwrap().into(),
        Err(RelayError::Unpayable(cause)) => cause.into(),
        other => panic!("expected a revert, got {other:?}"),
    }
}

pub(crate) fn build_payment(incoming_sequence: u64, asset: u16, amount: u64, partner_address: &str) -> Receipt {
    let reference = Reference::PartnerAddress(ShortBytes::new(partner_address.as_bytes()).unwrap());
    let (asset, amount) = (AssetId(asset), Amount(amount));
    let transfer = Transfer { recipient: BRIDGE_ACCOUNT, lane: Lane(1), asset, amount, reference };
    Receipt {
        id: TransactionId(hash_value(Domain::TransactionId, &incoming_sequence).0),
        sender: Address([1; 32]),
        outgoing_sequence: incoming_sequence,
        fee: Amount(10),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Transfer { transfer, incoming_sequence },
    }
}

/// Returns the bytecode of the contract of version 0.3.0.
pub(crate) fn read_released_bytecode() -> Vec<u8> {
    hex::decode(include_str!("../fixtures/bridge-e9de842.hex").trim()).unwrap()
}

/// The chain has 45 seats and 12-block epochs, and began 10 minutes ago.
pub(crate) struct Fixture {
    pub(crate) chain: TestChain,
    pub(crate) admin: Partner,
    pub(crate) relayer: Partner,
    pub(crate) bridge: TilburyBridgeInstance<DynProvider>,
    pub(crate) node: EvmNode,
}

impl Fixture {
    pub(crate) async fn create() -> Self {
        let defaults = ChainParameters::new(tilbury_client::get_unix_time_ms() - 600_000, 45);
        let chain = TestChain::new(ChainParameters { epoch_length: 12, switch_delay: 2, ..defaults }, Churn::Pool);
        let (node, client) = (start_evm_node(), chain.create_client());
        let (mut admin, relayer) = (connect_partner(&node, 0), connect_partner(&node, 1));
        let config = BridgeConfig { account: BRIDGE_ACCOUNT, lane: Lane(1), first_sequence: 1, period_s: PERIOD_S };
        let address =
            deploy_bridge(&mut admin, client.get_chain_id(), client.get_parameters(), config, LaneHistory::default())
                .await
                .unwrap();
        trust_header(&mut admin, address, &client).await.unwrap();
        Self { chain, bridge: TilburyBridgeInstance::new(address, admin.get_provider().clone()), admin, relayer, node }
    }

    /// Deploys `bytecode` for the same lane, starts it from `client`, and uses it from now on.
    pub(crate) async fn replace_bridge(&mut self, bytecode: &[u8], first_sequence: u64, client: &LightClient) {
        let chain = convert_parameters(client.get_chain_id(), client.get_parameters());
        let account = alloy::primitives::B256::from(BRIDGE_ACCOUNT.0);
        // Released contracts ignore the last two arguments.
        let arguments =
            (chain, self.admin.get_sender(), account, 1u16, first_sequence, PERIOD_S, 0u64, Vec::<u64>::new())
                .abi_encode_params();
        let deployment = TransactionRequest::default().create().input([bytecode, &arguments].concat().into());
        let address = self.admin.send_transaction(deployment).await.unwrap().contract_address.unwrap();
        trust_header(&mut self.admin, address, client).await.unwrap();
        self.bridge.set_address(address);
    }

    /// Deploys and funds a token for `asset`, which has two decimals.
    pub(crate) async fn add_token(&mut self, asset: u16, token_decimals: u8) -> Token {
        let (provider, bridge) = (self.admin.get_provider().clone(), *self.bridge.address());
        let deployment = TestToken::deploy_builder(&provider, token_decimals).into_transaction_request();
        let token =
            Token::new(self.admin.send_transaction(deployment).await.unwrap().contract_address.unwrap(), provider);
        self.admin
            .send_transaction(token.mintTokens(bridge, U256::from(u128::MAX)).into_transaction_request())
            .await
            .unwrap();
        set_asset(&mut self.admin, bridge, (AssetId(asset), 2), *token.address(), Amount(LIMIT)).await.unwrap();
        token
    }

    pub(crate) fn build_request(&self, call: &impl SolCall) -> TransactionRequest {
        TransactionRequest::default().to(*self.bridge.address()).input(call.abi_encode().into())
    }

    pub(crate) async fn send_call(&mut self, call: &impl SolCall) -> Result<TransactionReceipt, RelayError> {
        self.relayer.send_transaction(self.build_request(call)).await
    }

    pub(crate) async fn send_as_admin(&mut self, call: &impl SolCall) -> Result<TransactionReceipt, RelayError> {
        self.admin.send_transaction(self.build_request(call)).await
    }

    pub(crate) async fn fetch_state(&self) -> BridgeState {
        self.admin.fetch_state(*self.bridge.address()).await.unwrap()
    }

    pub(crate) async fn call_node(&self, method: &'static str, parameters: serde_json::Value) {
        self.admin.get_provider().raw_request::<_, serde_json::Value>(method.into(), parameters).await.unwrap();
    }

    pub(crate) async fn advance_time(&self, seconds: u64) {
        self.call_node("evm_increaseTime", serde_json::json!([seconds])).await;
        self.call_node("evm_mine", serde_json::json!([])).await;
    }

    /// Appends a block with `receipts` and its child, and returns the call that pays those at `indices`.
    pub(crate) fn append_payments(&mut self, receipts: Vec<Receipt>, indices: &[u32]) -> payOutCall {
        let height = self.chain.append_block(receipts);
        self.chain.append_block(Vec::new());
        build_payout(&self.chain, self.chain.prove_finality(height), indices)
    }
}

pub(crate) fn build_update(chain: &TestChain, proof: &Proof) -> submitProofCall {
    let witness = build_witness(chain.get_set(get_signature(proof).unwrap().0), proof);
    submitProofCall { proof: encode(proof).into(), witness }
}

pub(crate) fn build_payout(chain: &TestChain, finality: FinalityProof, indices: &[u32]) -> payOutCall {
    let submitProofCall { proof, witness } = build_update(chain, &Proof::Finality(finality.clone()));
    payOutCall {
        proof,
        witness,
        blocks: vec![encode_receipts(
            &chain.prove_payment(HeaderProof::Finality(finality.clone()), indices),
            finality.get_proven_header(),
        )],
    }
}

pub(crate) async fn fetch_balance(token: &Token, account: EvmAddress) -> u128 {
    token.balanceOf(account).call().await.unwrap().to()
}
