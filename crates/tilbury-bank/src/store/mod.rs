//! The tables that a participant's replicas share.
//!
//! Every write proposes a value and returns the first one that any replica has proposed, and the caller continues with
//! that. So replicas need no locks, and repeating a write whose answer was lost changes nothing.

mod outcomes;
mod pool;
mod received;
mod sent;

use std::sync::Arc;

use tilbury_service::Result;
use tokio_postgres::types::Type;

use self::outcomes::OutcomeQueue;
use self::pool::{Pool, describe_damage, describe_failure};
pub(crate) use self::received::{ReceivedProposal, ReceivedTable};
pub(crate) use self::sent::{Decision, SentPayment, SentTable};
use crate::directory::Role;
use crate::identifiers::Bic;

pub(crate) struct Store {
    pool: Arc<Pool>,
    pub(crate) sent: SentTable,
    pub(crate) outcomes: OutcomeQueue,
    pub(crate) received: ReceivedTable,
}

impl Store {
    pub(crate) async fn open(url: String) -> Result<Self> {
        let pool = Arc::new(Pool::open(url).await?);
        Ok(Self {
            sent: SentTable(pool.clone()),
            outcomes: OutcomeQueue::start(pool.clone()),
            received: ReceivedTable(pool.clone()),
            pool,
        })
    }

    /// Records that the tables belong to `bic` with `role`, and fails if they belong to another participant.
    pub(crate) async fn claim_tables(&self, bic: &Bic, role: Role) -> Result<()> {
        let statement =
            "INSERT INTO tilbury_participant AS stored (bic, is_dealer) VALUES ($1, $2) ON CONFLICT (is_only_row)
            DO UPDATE SET is_dealer = CASE WHEN stored.bic = $1 THEN $2 ELSE stored.is_dealer END RETURNING bic";
        let parameters: [pool::Parameter; _] = [(&bic.as_str(), Type::TEXT), (&(role == Role::Dealer), Type::BOOL)];
        let rows = self.pool.run_statement(statement, &parameters).await?;
        match rows.first().ok_or_else(describe_damage)?.get::<_, &str>(0) {
            stored_bic if stored_bic == bic.as_str() => Ok(()),
            stored_bic => Err(describe_failure(format_args!("its tables belong to {stored_bic}, not to {bic}"))),
        }
    }

    /// Returns the role with which `bic` has last claimed the tables.
    pub(crate) async fn find_role(&self, bic: &Bic) -> Result<Option<Role>> {
        let statement = "SELECT is_dealer FROM tilbury_participant WHERE bic = $1";
        let rows = self.pool.run_statement(statement, &[(&bic.as_str(), Type::TEXT)]).await?;
        Ok(rows.first().map(|row| if row.get(0) { Role::Dealer } else { Role::Bank }))
    }

    /// Stores the directory `text` of `scope` unless the table has `serial` or a higher one. Returns that one's text if
    /// it differs.
    pub(crate) async fn offer_directory(&self, scope: &str, serial: u32, text: &str) -> Result<Option<String>> {
        let statement = "WITH write AS (
                INSERT INTO tilbury_directories AS stored VALUES ($1, $2, $3) ON CONFLICT (scope)
                DO UPDATE SET serial = $2, directory = $3 WHERE stored.serial < $2 RETURNING 1)
            SELECT directory FROM tilbury_directories WHERE scope = $1 AND serial >= $2 AND directory <> $3";
        let parameters: [pool::Parameter; _] =
            [(&scope, Type::TEXT), (&i64::from(serial), Type::INT8), (&text, Type::TEXT)];
        Ok(self.pool.run_statement(statement, &parameters).await?.first().map(|row| row.get(0)))
    }

    /// Returns the SHA-256 digest of the stored directory of `scope`.
    pub(crate) async fn fetch_directory_digest(&self, scope: &str) -> Result<Option<Vec<u8>>> {
        let statement = "SELECT sha256(convert_to(directory, 'UTF8')) FROM tilbury_directories WHERE scope = $1";
        Ok(self.pool.run_statement(statement, &[(&scope, Type::TEXT)]).await?.first().map(|row| row.get(0)))
    }
}
