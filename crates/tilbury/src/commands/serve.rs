//! `tilbury serve`

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tilbury_bank::Bank;
use tilbury_payer::{IdError, Payer, PayerConfig, PayerSetup};
use tilbury_service::{ServiceConfig, ServiceExtension, serve_requests};
use tilbury_types::{Address, ProtocolRules};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

use super::account_key::{AccountKey, build_signer, find_only_address};
use super::bank_arguments::BankArguments;
use super::changeover_arguments::ChangeoverArguments;
use super::consumer::watch_signals;
use super::governance::ChainArguments;
use crate::output::Output;

const MIN_TOKEN_LENGTH: usize = 16;
/// Time between two writes of the trusted state, from which a restart continues.
const STATE_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Number of connections that can wait to be accepted. A back end without HTTP/2 opens one per pending payout.
const LISTEN_BACKLOG: u32 = 4096;

/// Run an HTTP service that pays and verifies for a back end in any language.
///
/// Any number of replicas can use one account. GET /v1/openapi.json describes the requests.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tilbury serve --genesis genesis.json --gateway http://127.0.0.1:7402 --key payer.key --token-file token"
)]
pub(crate) struct Arguments {
    #[command(flatten)]
    chain: ChainArguments,
    /// An account key: a file, or a pkcs11: URI. Repeat it for each required signer of a shared --account.
    /// Prefer a limited key of --account, from `tilbury account add-key`.
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    /// The account that pays. The default is the address of the only --key.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Address>,
    /// The address to listen on. Requests are not encrypted, so use loopback or a proxy with TLS.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7410")]
    listen: SocketAddr,
    /// The private file with the bearer token of every request, such as from `openssl rand -hex 32`.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The private file with a second bearer token, which can only read: GET requests, feeds and reviews of quotes.
    #[arg(long, value_name = "FILE")]
    read_token_file: Option<PathBuf>,
    /// The time after which a request without a proven outcome gets status 504.
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=3600))]
    timeout_s: u64,
    /// The number of requests per second above which they get status 429.
    #[arg(long, value_name = "N", default_value = "50000")]
    max_rate: NonZeroU32,
    /// The number of unanswered requests above which they get status 429.
    #[arg(long, value_name = "N", default_value = "100000")]
    max_pending: NonZeroU32,
    /// Confirm fees and account prices that together exceed 10 units, 1,000 base units and a tenth of the amount.
    #[arg(long)]
    accept_high_fee: bool,
    /// Confirm the account price that each refund pays, and each order or quote whose key is no UUIDv7.
    #[arg(long)]
    accept_key_price: bool,
    #[command(flatten)]
    changeover: ChangeoverArguments,
    #[command(flatten)]
    bank: BankArguments,
}

fn bind_socket(address: SocketAddr) -> anyhow::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| format!("cannot listen on {address}"))?;
    Ok(socket)
}

/// Returns the token in the file `path`, the value of `option`.
fn read_token(option: &str, path: &Path) -> anyhow::Result<String> {
    let token = tilbury_keys::read_secret_file(path).with_context(|| format!("cannot read {option}"))?;
    let is_valid_token = token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic());
    ensure!(is_valid_token, "{option} must hold at least {MIN_TOKEN_LENGTH} ASCII characters, without spaces");
    Ok(token)
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let token = read_token("--token-file", &arguments.token_file)?;
    let read_only_token =
        arguments.read_token_file.as_ref().map(|it| read_token("--read-token-file", it)).transpose()?;
    ensure!(read_only_token.as_ref() != Some(&token), "--read-token-file must hold another token than --token-file");
    let keys: Vec<_> =
        arguments.keys.iter().map(|name| AccountKey::open(name).map(Arc::new)).collect::<Result<_, _>>()?;
    let account = match (arguments.account, &keys[..]) {
        (Some(account), _) => account,
        (None, [key]) => key.get_address(),
        _ => bail!("several --key options need --account"),
    };
    let bank_config = arguments.bank.read_config(arguments.listen)?;
    let (genesis, pool) = (arguments.chain.genesis.read_genesis()?, arguments.chain.gateways.create_pool()?);
    let state = arguments.chain.trust.load_state(&genesis, &pool)?;
    let service_config = ServiceConfig {
        token,
        read_only_token,
        max_request_rate: arguments.max_rate,
        max_pending_count: arguments.max_pending.get() as usize,
        timeout: Duration::from_secs(arguments.timeout_s),
    };
    let payer_config = PayerConfig {
        accepts_high_fee: arguments.accept_high_fee,
        accepts_key_price: arguments.accept_key_price,
        limited_key: find_only_address(&keys),
        ..PayerConfig::default()
    };
    let key_path = if let [path] = &arguments.keys[..] { Some(path.as_path()) } else { None };
    let changeover = arguments.changeover.load_changeover(&genesis, &account, key_path)?;
    let setup = PayerSetup::new(&genesis, build_signer(account, keys), changeover, payer_config);
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit of open files")?;
    let runtime = tokio::runtime::Runtime::new()?;
    let mut signal = watch_signals(&runtime)?;
    runtime.block_on(async {
        let socket = bind_socket(arguments.listen)?;
        let connection = Payer::connect(pool, state.light_client.clone(), setup).await;
        let (client, driver) = connection.map_err(|error| state.explain_error(error))?;
        let version = client.get_protocol_version();
        ensure!(ProtocolRules::for_version(version).has_compound_transactions, IdError::NeedsKeys(version));
        let mut servers = JoinSet::new();
        let mut extension = ServiceExtension::default();
        if let Some(config) = bank_config {
            let bank = Bank::open(client.clone(), config).await?;
            extension = tilbury_iso20022_service::add_requests(bank.build_extension(), &bank, service_config.timeout);
            let listener = bind_socket(arguments.bank.participant_listen)?.listen(LISTEN_BACKLOG)?;
            servers.spawn(bank.serve_participants(listener));
        }
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let url = format!("http://{}", listener.local_addr()?);
        let report = json!({ "event": "listening", "url": url, "account": account });
        output.print_result(&report, format_args!("paying from {account}, and listening on {url}"))?;
        servers.spawn(serve_requests(listener, client.clone(), service_config, extension));
        let mut driver = tokio::spawn(driver);
        loop {
            let result = tokio::select! {
                _ = &mut signal => Some(Ok(())),
                error = &mut driver => Some(Err(state.explain_error(error?))),
                Some(result) = servers.join_next() => Some(result?.context("the listener failed")),
                () = tokio::time::sleep(STATE_SAVE_INTERVAL) => None,
            };
            state.save_state(&client.get_light_client(), output);
            if let Some(result) = result {
                return result;
            }
        }
    })
}
