//! `tilbury token`: the access tokens of restricted gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_api::{
    AccessGrant, BoundGrant, ControlsView, MAX_TOKEN_ACCOUNT_COUNT, MAX_TOKEN_LENGTH, ReadConsent, ReadRequest,
    SignedContent, SignedText, VerifiedToken, paths,
};
use tilbury_client::{GatewayPool, QueryConfig, fetch_claim, get_unix_time_ms};
use tilbury_keys::resolve_secret_argument;
use tilbury_types::{Address, ChainId};

use super::account_key::AccountKey;
use super::client_arguments::{GenesisArguments, create_runtime, parse_operator};
use super::time_arguments::{format_time, parse_time_ms};
use crate::output::Output;

const MAX_CUSTOMER_LENGTH: usize = 64;

/// Request, issue or show an access token of restricted gateways and edges.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury token request --genesis genesis.json --key shop.key --customer shop --until 2028-01-01 --operator til1…
  tilbury token issue --genesis genesis.json --key operator.key --customer shop --until 2027-04-01 \\
      --transfers-per-second 50 --request tilrequest1_… --gateway @operator.url
  tilbury token show @shop.url

A client passes the token in its gateway's URL: https://shop:TOKEN@gateway.example.com")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// As a signer of an account, ask an operator to let a customer read its receipts, balances and holds.
    Request {
        #[command(flatten)]
        terms: TermArguments,
        /// The address of the key that signs the operator's tokens.
        #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
        operator: Address,
        /// The account, if it is not the address of --key.
        #[arg(long, value_name = "ADDRESS")]
        account: Option<Address>,
    },
    /// As the operator of gateways, print a new token.
    Issue(IssueArguments),
    /// Print the ID and the permissions of a token.
    Show {
        /// The token, a URL with it, or @FILE for a private file with either.
        #[arg(value_parser = resolve_secret_argument)]
        token: String,
    },
}

#[derive(clap::Args)]
struct TermArguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The signing key: a file or a PKCS#11 URI.
    #[arg(long, value_name = "KEY")]
    key: PathBuf,
    /// The name of the token's holder. All tokens with one name share a quota.
    #[arg(long, value_name = "NAME")]
    customer: String,
    /// The time at which the access ends.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: u64,
}

#[derive(clap::Args)]
struct IssueArguments {
    #[command(flatten)]
    terms: TermArguments,
    /// The rate at which the customer may submit to each gateway or edge. Each leg counts. With 0, it can only read.
    #[arg(long, value_name = "N", default_value_t = 0)]
    transfers_per_second: u32,
    /// The output of `token request`. Repeat it for each account, and for each required signer of a shared one.
    #[arg(long = "request", value_name = "TEXT", value_delimiter = ',', requires = "gateways")]
    requests: Vec<ReadRequest>,
    /// A gateway that you trust to name each account's current signers: its URL, or @FILE.
    #[arg(long = "gateway", value_name = "URL", value_delimiter = ',', value_parser = resolve_secret_argument)]
    gateways: Vec<String>,
    /// Let it read every account and whole blocks, and submit without a quota, as an edge does.
    #[arg(long, conflicts_with_all = ["requests", "transfers_per_second"])]
    peer: bool,
}

impl TermArguments {
    /// Checks the terms, and returns their chain and key.
    fn open_key(&self) -> anyhow::Result<(ChainId, AccountKey)> {
        let length = self.customer.len();
        ensure!(
            (1..=MAX_CUSTOMER_LENGTH).contains(&length),
            "--customer has {length} bytes, expected 1 to {MAX_CUSTOMER_LENGTH}"
        );
        ensure!(self.until > get_unix_time_ms(), "--until {} has passed", format_time(self.until));
        Ok((self.genesis.read_genesis()?.compute_chain_id(), AccountKey::open(&self.key)?))
    }
}

fn sign_content<T: SignedContent>(key: &AccountKey, content: T) -> anyhow::Result<String> {
    Ok(SignedText::sign(content, key.get_address(), |message| key.sign_message(message))?.to_string())
}

/// Returns the account and the signer of `request`, if that permits `operator` to add the account to `grant`.
fn verify_request(request: ReadRequest, grant: &AccessGrant, operator: Address) -> anyhow::Result<(Address, Address)> {
    let (signer, consent) = request.verify_signature()?;
    ensure!(consent.chain_id == grant.chain_id, "it is for chain {}", consent.chain_id);
    ensure!(consent.operator == operator, "it is for operator {}, but --key is {operator}", consent.operator);
    ensure!(consent.customer == grant.customer, "it is for customer {:?}", consent.customer);
    ensure!(consent.expires_ms >= grant.expires_ms, "it permits access only until {}", format_time(consent.expires_ms));
    Ok((consent.account, signer))
}

/// Checks that `keys` authorize `account` now. Its own key does not after `set-signers` has replaced it.
async fn check_signers(pool: GatewayPool, account: Address, keys: &BTreeSet<Address>) -> anyhow::Result<()> {
    let path = paths::fill_path(paths::ACCOUNT_CONTROLS, account);
    let ControlsView { threshold, signers, is_absent, .. } = fetch_claim(pool, &path, QueryConfig::default()).await?;
    ensure!(
        !is_absent,
        "{account} has no account, and a proof of that shows another customer's balances; pay it any amount first"
    );
    let count = keys.iter().filter(|key| signers.contains(key)).count();
    ensure!(
        count >= threshold.into(),
        "account {account} needs requests from {threshold} of its signers, and has {count}"
    );
    Ok(())
}

fn issue_token(arguments: IssueArguments, output: Output) -> anyhow::Result<()> {
    let IssueArguments { terms, transfers_per_second, requests, gateways, peer: is_peer } = arguments;
    let ((chain_id, key), customer, expires_ms) = (terms.open_key()?, terms.customer, terms.until);
    let grant =
        AccessGrant { chain_id, customer, expires_ms, transfers_per_second, is_peer, accounts: BTreeSet::new() };
    let mut signers = BTreeMap::<_, BTreeSet<_>>::new();
    for (number, request) in (1..).zip(requests) {
        let (account, signer) = verify_request(request, &grant, key.get_address())
            .with_context(|| format!("request {number} is refused"))?;
        signers.entry(account).or_default().insert(signer);
    }
    ensure!(signers.len() <= MAX_TOKEN_ACCOUNT_COUNT, "a token covers at most {MAX_TOKEN_ACCOUNT_COUNT} accounts");
    let runtime = create_runtime()?;
    for (account, keys) in &signers {
        runtime.block_on(check_signers(GatewayPool::new(&gateways)?, *account, keys))?;
    }
    let grant = BoundGrant::new(grant, &signers, rand::random());
    let (id, token) = (grant.compute_id(), sign_content(&key, grant)?);
    let length = token.len();
    ensure!(
        length <= MAX_TOKEN_LENGTH,
        "the token has {length} characters, above the limit of {MAX_TOKEN_LENGTH}; divide its accounts among several tokens"
    );
    output.print_result(&json!({ "id": id, "token": token }), &token)
}

fn print_token(text: &str, output: Output) -> anyhow::Result<()> {
    let token = text
        .split([':', '@'])
        .find(|part| part.starts_with(AccessGrant::PREFIX) || part.starts_with(BoundGrant::PREFIX))
        .unwrap_or(text);
    let VerifiedToken { operator, id, grant, .. } = token.parse().context("invalid token")?;
    let mut fields = json!(grant);
    (fields["id"], fields["operator"]) = (json!(id), json!(operator));
    let mut text = format!(
        "token {id}\nof {:?}, from operator {operator}, until {}",
        grant.customer,
        format_time(grant.expires_ms),
    );
    text += &match grant.is_peer {
        true => "\nsubmits without a quota, and reads every account and whole blocks".into(),
        false => format!("\nsubmits {} transfers per second", grant.transfers_per_second),
    };
    text.extend(grant.accounts.iter().map(|account| format!("\nreads {account}")));
    output.print_result(&fields, text)
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    match arguments.command {
        Command::Request { terms, operator, account } => {
            let ((chain_id, key), customer, expires_ms) = (terms.open_key()?, terms.customer, terms.until);
            let account = account.unwrap_or(key.get_address());
            let request = sign_content(&key, ReadConsent { chain_id, account, operator, customer, expires_ms })?;
            output.print_result(&json!({ "account": account, "request": request }), &request)
        }
        Command::Issue(arguments) => issue_token(arguments, output),
        Command::Show { token } => print_token(&token, output),
    }
}
