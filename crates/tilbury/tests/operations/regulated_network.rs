//! A chain as a regulated bank runs it: with encrypted keys, a closed mesh, TLS and restricted reads.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use reqwest::Method;
use serde_json::Value;
use tilbury_api::{AccessGrant, AccessToken, SubmitRequest, paths};
use tilbury_types::{Action, ChainId, Ed25519SecretKey, StakingAction, Transaction, encode};

use crate::closed_mesh::wait_for_refusal;
use crate::key_custody::{encrypt_key, start_chain};
use crate::network::Network;
use crate::node::{RUNTIME, send_request};
use crate::workspace::{Workspace, wait_until};

const PASSPHRASES: &str = "--passphrase-file accounts.pass --passphrase-file nodes.pass";
const OPERATOR_SEED: [u8; 32] = [1; 32];

struct RegulatedNetwork<'a> {
    network: Network<'a>,
    client: reqwest::Client,
    chain_id: ChainId,
}

impl<'a> RegulatedNetwork<'a> {
    fn run_ceremony(workspace: &'a Workspace) -> Self {
        let mut network = Network::prepare_ceremony(workspace, 1, "parameters.seat_count = 3");
        network.list_only_gateway();
        let operator_key = Ed25519SecretKey::from_seed(OPERATOR_SEED);
        let operator = operator_key.get_address();
        tilbury_keys::SecretKey::Account(operator_key).write_file(&workspace.get_path("operator.key")).unwrap();
        workspace.write_secret_file("accounts.pass", "first passphrase\r\n");
        workspace.write_secret_file("nodes.pass", "second passphrase");
        for name in ["authority", "operator", "payer", "merchant", "validator-0/owner", "spare/owner"] {
            encrypt_key(workspace, &format!("{name}.key"), "accounts.pass");
        }
        for name in ["validator-0/vote", "validator-0/network", "spare/vote", "spare/network", "gateway/network"] {
            encrypt_key(workspace, &format!("{name}.key"), "nodes.pass");
        }
        for node in [&network.validators[0], &network.spare, &network.gateway] {
            node.set_config("passphrase_file = '../nodes.pass'");
        }
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        workspace.write_file("certificate.pem", identity.cert.pem());
        workspace.write_secret_file("gateway/key.pem", identity.signing_key.serialize_pem());
        network.gateway.set_config(&format!(
            "network.peers = 'listed'\n[gateway]\naccess.restricted.operators = ['{operator}']\n\
             tls = {{ certificate_file = '../certificate.pem', key_file = 'key.pem' }}"
        ));
        start_chain(&mut network, &format!("--owner-key validator-0/owner.key {PASSPHRASES}"));
        let certificate = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
        Self { chain_id: network.gateway.fetch_status().chain_id, network, client }
    }

    /// Issues the token of `customer` with the further `arguments`, and writes `CUSTOMER.url`.
    fn issue_token(&self, customer: &str, arguments: &str) -> String {
        let terms = format!("--until 2099-01-01 --customer {customer} --key operator.key {PASSPHRASES}");
        let token = self.run_command(&format!("token issue {terms} {arguments}"))[0]["token"].as_str().unwrap().into();
        let url = self.network.gateway.get_gateway_url().replace("http://", &format!("https://{customer}:{token}@"));
        self.network.workspace.write_secret_file(&format!("{customer}.url"), url);
        token
    }

    /// Issues a token for the account of `CUSTOMER.key`, on its signed request.
    fn issue_customer_token(&self, customer: &str) -> String {
        let operator = Ed25519SecretKey::from_seed(OPERATOR_SEED).get_address();
        let lines = self.run_command(&format!(
            "token request --until 2099-01-01 --customer {customer} --key {customer}.key --operator {operator} {PASSPHRASES}"
        ));
        let request = lines[0]["request"].as_str().unwrap();
        self.issue_token(customer, &format!("--transfers-per-second 50 --gateway @peer.url --request {request}"))
    }

    fn run_command(&self, arguments: &str) -> Vec<Value> {
        let mut command = self.network.workspace.build_command(&format!("{arguments} --genesis genesis.json"));
        let output = command.env("SSL_CERT_FILE", "certificate.pem").output().unwrap();
        assert!(output.status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().map(Result::unwrap).collect()
    }

    fn send_request(&self, method: Method, path: &str, token: Option<&str>, body: Vec<u8>) -> (u16, String) {
        let url = self.network.gateway.get_gateway_url().replace("http:", "https:") + path;
        let request = self.client.request(method, url).header("content-type", "application/json").body(body);
        let request = token.into_iter().fold(request, |it, token| it.bearer_auth(token));
        RUNTIME.block_on(async {
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.text().await.unwrap())
        })
    }

    fn check_sale(&self) {
        let merchant = &self.network.merchant;
        self.run_command(&format!(
            "transfer --gateway @payer.url --key payer.key {PASSPHRASES} --to {merchant} --asset USD --amount 5"
        ));
        self.issue_customer_token("merchant");
        let lines = self.run_command(&format!(
            "terminal --gateway @merchant.url --state till.db --address {merchant} --first-sequence 1 --until-sequence 1"
        ));
        assert!(lines.iter().any(|line| line["sequence"] == 1), "{lines:?}");
    }

    /// Returns whether the quota of `token` refuses one of `count` transactions. It counts invalid ones too.
    fn exceeds_quota(&self, token: &str, count: usize) -> bool {
        let (key, action) = (Ed25519SecretKey::from_seed([2; 32]), Action::Staking(StakingAction::Withdraw));
        let transaction = hex::encode(encode(&Transaction::sign(&self.chain_id, &key, 0, 0, action)));
        let body = serde_json::to_vec(&SubmitRequest { transactions: vec![transaction; count] }).unwrap();
        let (_, text) = self.send_request(Method::POST, paths::TRANSACTIONS, Some(token), body);
        text.contains("rate_limited")
    }

    fn check_sale_during_flood(&self, payer_token: &str, flooding_token: &str) {
        let refusal_count = AtomicU64::new(0);
        std::thread::scope(|scope| {
            let customer = scope.spawn(|| {
                for _ in 0..10 {
                    let previous_count = refusal_count.load(Ordering::Relaxed);
                    wait_until("the flood is refused", || refusal_count.load(Ordering::Relaxed) > previous_count);
                    assert!(!self.exceeds_quota(payer_token, 1));
                }
                self.check_sale();
            });
            while !customer.is_finished() {
                refusal_count.fetch_add(self.exceeds_quota(flooding_token, 100).into(), Ordering::Relaxed);
            }
        });
    }

    fn check_every_route(&self, peer_token: &str, payer_token: &str) {
        let grant = peer_token.parse::<tilbury_api::VerifiedToken>().unwrap().grant;
        let sign_grant = |seed, grant| {
            let key = Ed25519SecretKey::from_seed(seed);
            Some(AccessToken::sign(grant, key.get_address(), |it| Ok::<_, ()>(key.sign(it))).unwrap().to_string())
        };
        let expires_ms = (SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(1)).as_millis() as u64;
        let refused_tokens = [
            (None, "needs an access token"),
            (sign_grant(OPERATOR_SEED, AccessGrant { expires_ms, ..grant.clone() }), "expired"),
            (sign_grant(OPERATOR_SEED, AccessGrant { chain_id: ChainId::ZERO, ..grant.clone() }), "chain"),
            (sign_grant([3; 32], grant), "operator"),
        ];
        let (_, description) = self.send_request(Method::GET, paths::OPENAPI, Some(peer_token), Vec::new());
        let description: Value = serde_json::from_str(&description).unwrap();
        let mut routes = vec![(Method::GET, "/".to_owned()), (Method::GET, paths::OPENAPI.into())];
        for (path, methods) in description["paths"].as_object().unwrap().iter().filter(|it| it.0 != paths::READINESS) {
            let methods = methods.as_object().unwrap().keys().map(|name| name.to_uppercase().parse().unwrap());
            routes.extend(methods.map(|method| (method, paths::fill_path(path, 1))));
        }
        assert!(routes.len() > 30, "{routes:?}");
        for (method, path) in routes {
            for (token, expected_text) in &refused_tokens {
                let (status_code, text) = self.send_request(method.clone(), &path, token.as_deref(), Vec::new());
                assert!(status_code == 401 && text.contains(expected_text), "{method} {path}: {status_code} {text}");
            }
        }
        for path in
            [paths::fill_path(paths::ACCOUNT, &self.network.merchant), paths::fill_path(paths::BLOCK_CONTENTS, 1)]
        {
            let (status_code, text) = self.send_request(Method::GET, &path, Some(payer_token), Vec::new());
            assert!(status_code == 403 && text.contains("forbidden"), "{path}: {status_code} {text}");
        }
        assert_eq!(send_request(&(self.network.gateway.get_gateway_url() + paths::READINESS), None), None);
    }

    fn check_rotation(&mut self) {
        let (workspace, spare) = (self.network.workspace, &mut self.network.spare);
        std::fs::create_dir(spare.get_path("retired-vote-keys")).unwrap();
        workspace.write_secret_file("spare/retired-vote-keys/old.key", workspace.read_file("validator-0/vote.key"));
        spare.run_command("node --init");
        spare.start_process();
        let owner = format!("--gateway @peer.url --key validator-0/owner.key {PASSPHRASES}");
        self.run_command(&format!("staking rotate-key --vote-key spare/vote.key {owner}"));
        self.network.spare.wait_for_blocks(2);
        let address = self.network.spare.get_peer_address();
        self.run_command(&format!("staking set-endpoint --network-key spare/network.key --address {address} {owner}"));
        self.network.spare.wait_for_status("is seated", |status| status.seat.is_some());
        self.network.validators[0].stop_process();
        self.network.gateway.wait_for_blocks(4);
    }
}

#[test]
fn ceremony_sale_and_rotation_work_with_encrypted_keys_a_closed_mesh_tls_and_restricted_reads() {
    let workspace = Workspace::create();
    let mut regulated = RegulatedNetwork::run_ceremony(&workspace);
    let peer_token = regulated.issue_token("peer", "--peer");
    let [payer_token, flooding_token] = ["payer", "authority"].map(|it| regulated.issue_customer_token(it));
    regulated.check_sale_during_flood(&payer_token, &flooding_token);
    regulated.check_every_route(&peer_token, &payer_token);
    regulated.check_rotation();

    let paths = walkdir::WalkDir::new(workspace.0.path()).into_iter().flatten().map(walkdir::DirEntry::into_path);
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "key")) {
        assert!(std::fs::read_to_string(&path).unwrap().contains("\"crypto\""), "{} is plaintext", path.display());
    }
    let (stranger, key) =
        regulated.network.start_unlisted_gateway(&[&regulated.network.spare, &regulated.network.gateway]);
    wait_for_refusal(&stranger, "cannot connect to peer", &key);
    for node in [&regulated.network.spare, &regulated.network.gateway] {
        wait_for_refusal(node, "inbound peer connection refused", &key);
    }
}
