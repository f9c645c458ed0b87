//! The connection to a PostgreSQL server: its settings and its timeouts.

use std::net::IpAddr;
use std::time::Duration;

use tilbury_client::internal::build_system_config;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode, TargetSessionAttrs};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Config, Error, Row, SimpleQueryMessage, SimpleQueryRow};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use super::errors::convert_error;
use crate::error_text::describe_error;
use crate::sink::interface::SinkError;

/// Time in which a host must accept a TCP connection, unless the URL has a `connect_timeout`.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Time in which the server must answer. It exceeds the `statement_timeout` of `settings.sql`.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);

/// A client, and the task that drives its socket.
type Session = (Client, AbortOnDropHandle<Result<(), Error>>);

/// Runs statements, on a new connection after each one that failed or was cancelled.
pub struct PostgresConnector {
    /// The settings of each host. The one that accepted the latest login is first.
    host_configs: Vec<Config>,
    idle_session: Option<Session>,
    /// Whether the settings have given access to the sink's tables.
    pub(super) has_succeeded: bool,
}

impl PostgresConnector {
    /// Creates a connector for the `postgres://` URL `url`. It connects when it is first used.
    ///
    /// # Errors
    /// Returns [`SinkError::Unusable`] if `url` is invalid. The error does not repeat it.
    pub fn new(url: &str) -> Result<Self, SinkError> {
        Ok(Self { host_configs: split_config(&parse_config(url)?)?, idle_session: None, has_succeeded: false })
    }

    /// Runs the statements of `script` in one transaction, and returns the first row of the last. They are one message of the
    /// simple query protocol. In the extended one, the server would keep its locks until a further message arrives.
    ///
    /// # Errors
    /// As [`Self::run_statement`].
    pub async fn run_script(&mut self, script: &str) -> Result<Option<SimpleQueryRow>, SinkError> {
        let (session, script) = (self.take_session().await?, [include_str!("settings.sql"), script].concat());
        let messages =
            limit_response_time(RESPONSE_TIMEOUT, self.has_succeeded, session.0.simple_query(&script)).await?;
        self.idle_session = Some(session);
        // The last message completes the last statement.
        let get_row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        Ok(messages.into_iter().rev().skip(1).map_while(get_row).last())
    }

    /// Returns whether every host is the local one, or requires TLS.
    pub fn is_confidential(&self) -> bool {
        self.host_configs.iter().all(|config| config.get_ssl_mode() == SslMode::Require || is_local(config))
    }

    /// Runs `statement` as a transaction of its own, in one round trip. The server's log of a failed statement omits
    /// `parameters`.
    ///
    /// # Errors
    /// Returns [`SinkError`]. The statement can still have been committed.
    pub async fn run_statement(
        &mut self,
        statement: &str,
        parameters: &[(&(dyn ToSql + Sync), Type)],
    ) -> Result<Vec<Row>, SinkError> {
        let is_new = self.idle_session.as_ref().is_none_or(|(client, _)| client.is_closed());
        let session = self.take_session().await?;
        if is_new {
            // The settings last for the session here, which saves a round trip per statement.
            let settings = include_str!("settings.sql").replace(", true)", ", false)");
            limit_response_time(RESPONSE_TIMEOUT, self.has_succeeded, session.0.batch_execute(&settings)).await?;
        }
        // Unlike `query`, this does not write the parameters to the debug log.
        let request = session.0.query_typed(statement, parameters);
        let rows = limit_response_time(RESPONSE_TIMEOUT, self.has_succeeded, request).await?;
        self.idle_session = Some(session);
        Ok(rows)
    }

    async fn take_session(&mut self) -> Result<Session, SinkError> {
        if let Some(session) = self.idle_session.take().filter(|(client, _)| !client.is_closed()) {
            return Ok(session);
        }
        let mut errors = Vec::new();
        for _ in 0..self.host_configs.len() {
            let config = &self.host_configs[0];
            // One timeout is for the TCP connection, and one for the login.
            let timeout = config.get_connect_timeout().unwrap_or(&CONNECT_TIMEOUT).saturating_mul(2);
            match limit_response_time(
                timeout,
                self.has_succeeded,
                config.connect(MakeRustlsConnect::new(build_system_config())),
            )
            .await
            {
                Ok((client, connection)) => return Ok((client, AbortOnDropHandle::new(tokio::spawn(connection)))),
                Err(SinkError::Timeout(cause) | SinkError::Unavailable(cause)) => errors.push(cause),
                Err(error) => return Err(error),
            }
            self.host_configs.rotate_left(1);
        }
        Err(SinkError::Unavailable(errors.join("; ")))
    }
}

/// Returns the settings of `config` for each of its hosts. The library's own iteration has no timeout for a login, so it
/// never passes a host that accepts a TCP connection and does not answer.
fn split_config(config: &Config) -> Result<Vec<Config>, SinkError> {
    let (hosts, addresses, ports) = (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    if ![0, hosts.len()].contains(&addresses.len()) || ![0, 1, hosts.len()].contains(&ports.len()) {
        return Err(SinkError::Unusable("the URL's lists of host, hostaddr and port differ in length".into()));
    }
    let mut common = Config::new();
    config.get_user().map(|user| common.user(user));
    config.get_password().map(|password| common.password(password));
    config.get_dbname().map(|name| common.dbname(name));
    config.get_options().map(|options| common.options(options));
    config.get_application_name().map(|name| common.application_name(name));
    config.get_connect_timeout().map(|timeout| common.connect_timeout(*timeout));
    config.get_tcp_user_timeout().map(|timeout| common.tcp_user_timeout(*timeout));
    config.get_keepalives_interval().map(|interval| common.keepalives_interval(interval));
    config.get_keepalives_retries().map(|count| common.keepalives_retries(count));
    common.keepalives(config.get_keepalives()).keepalives_idle(config.get_keepalives_idle());
    common.ssl_mode(config.get_ssl_mode()).ssl_negotiation(config.get_ssl_negotiation());
    common.channel_binding(config.get_channel_binding()).target_session_attrs(config.get_target_session_attrs());
    // This shuffles the addresses of one name, so that a silent one does not fail every attempt.
    common.load_balance_hosts(LoadBalanceHosts::Random);
    let build_config = |(index, host): (usize, &Host)| {
        let mut config = common.clone();
        match host {
            Host::Tcp(name) => config.host(name),
            Host::Unix(path) => config.host_path(path),
        };
        addresses.get(index).map(|address| config.hostaddr(*address));
        ports.get(index).or(ports.first()).map(|port| config.port(*port));
        config
    };
    Ok(hosts.iter().enumerate().map(build_config).collect())
}

async fn limit_response_time<T>(
    timeout: Duration,
    has_succeeded: bool,
    request: impl Future<Output = Result<T, Error>>,
) -> Result<T, SinkError> {
    let Ok(result) = tokio::time::timeout(timeout, request).await else {
        return Err(SinkError::Timeout(format!("no response within {} s", timeout.as_secs())));
    };
    result.map_err(|error| convert_error(&error, has_succeeded))
}

fn is_local(config: &Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Tcp(name) => name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback()),
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local_host) && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

fn parse_config(url: &str) -> Result<Config, SinkError> {
    // The library has one name for every mode that requires TLS, and leaves the verification to rustls.
    let url = url.replace("sslmode=verify-full", "sslmode=require").replace("sslmode=verify-ca", "sslmode=require");
    let format_error =
        |cause| SinkError::Unusable(format!("expected postgres://USER:PASSWORD@HOST:PORT/DATABASE: {cause}"));
    if !url.starts_with("postgres://") && !url.starts_with("postgresql://") {
        return Err(format_error("the URL has another scheme".into()));
    }
    // The library would take the end of such a password for a host or an option, and repeat it in an error.
    if url.matches('@').count() > 1 {
        return Err(format_error("write every @ except the one before the host as %40".into()));
    }
    let mut config: Config = url.parse().map_err(|error| format_error(describe_error(&error)))?;
    if config.get_hosts().is_empty() {
        return Err(format_error("the URL has no host".into()));
    }
    // In the library's default mode, anyone on the path can turn TLS off.
    if config.get_ssl_mode() == SslMode::Prefer {
        config.ssl_mode(if is_local(&config) { SslMode::Disable } else { SslMode::Require });
    }
    config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT));
    config.target_session_attrs(TargetSessionAttrs::ReadWrite);
    Ok(config)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_host_requires_tls_unless_the_url_disables_it() {
        for (url, expected_mode) in [
            ("postgres://bridge@db.example.com/ledger", SslMode::Require),
            ("postgres://bridge@db.example.com/ledger?sslmode=prefer", SslMode::Require),
            ("postgres://bridge@localhost,db.example.com/ledger", SslMode::Require),
            ("postgres://bridge@localhost/ledger?hostaddr=192.0.2.1", SslMode::Require),
            ("postgresql://bridge@localhost/ledger?sslmode=verify-full", SslMode::Require),
            ("postgres://bridge@db.example.com/ledger?sslmode=disable", SslMode::Disable),
            ("postgres://bridge@[::1]:5432/ledger", SslMode::Disable),
            ("postgres:///ledger?host=/run/postgresql", SslMode::Disable),
        ] {
            assert_eq!(parse_config(url).unwrap().get_ssl_mode(), expected_mode, "{url}");
        }
    }

    #[test]
    fn only_a_remote_host_without_tls_is_not_confidential() {
        for (url, is_confidential) in [
            ("postgres://bank@db.example.com/bank", true),
            ("postgres://bank@127.0.0.1/bank?sslmode=disable", true),
            ("postgres://bank@localhost,db.example.com/bank?sslmode=disable", false),
        ] {
            assert_eq!(PostgresConnector::new(url).unwrap().is_confidential(), is_confidential, "{url}");
        }
    }

    #[test]
    fn error_for_an_invalid_url_omits_its_password() {
        for url in [
            "mysql://bridge:hunter2@host/ledger",
            "postgres://bridge:hunter2@host:port/",
            "postgres://bridge:hunter2@/",
            "postgres://bridge:a@b?hunter2=c@host/ledger",
        ] {
            let message = parse_config(url).unwrap_err().to_string();
            assert!(message.contains("expected postgres://") && !message.contains("hunter2"), "{message}");
        }
    }
}
