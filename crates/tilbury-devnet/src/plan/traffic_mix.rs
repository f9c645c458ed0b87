//! The shares of the kinds of payment in generated traffic.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::WorkloadOptions;

/// The share of all payments that the largest payee of the national mix receives.
const LARGEST_PAYEE_SHARE: f64 = 0.4;

/// The kinds of payment that the load generator sends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TrafficMix {
    /// Single transfers to terminals and the bridge.
    #[default]
    Plain,
    /// Keyed payments, invoices, multi-leg transactions, new accounts, three assets and status queries. One payer sends
    /// a quarter, and one payee receives two fifths.
    National,
}

/// When a transaction is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SigningTime {
    /// Shortly before the SDK sends it.
    Live,
    /// Before the measurement.
    Presigned,
}

/// Probabilities. Each is a share of all payments, unless its comment names another base.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TrafficShares {
    /// 0 leaves the largest payer its share of the Zipf distribution.
    pub(crate) largest_payer: f64,
    /// 0 leaves the busiest terminal its share of the Zipf distribution.
    pub(crate) largest_terminal: f64,
    /// The busiest recipient without a terminal.
    pub(crate) largest_account: f64,
    /// Legs of multi-leg transactions.
    pub(crate) custodial: f64,
    /// It includes `new_account` and `largest_account`.
    pub(crate) without_terminal: f64,
    pub(crate) new_account: f64,
    pub(crate) overdraft: f64,
    /// Of the payments whose recipient verifies them.
    pub(crate) bridge: f64,
    /// Of the payments to terminals.
    pub(crate) invoice: f64,
    /// Of the invoices.
    pub(crate) expired_invoice: f64,
    /// Of the transactions.
    pub(crate) keyed: f64,
    /// Of the keys. The others are timed.
    pub(crate) permanent_key: f64,
    /// Of the transactions.
    pub(crate) retry: f64,
    /// Of the transactions.
    pub(crate) status_query: f64,
}

impl TrafficMix {
    fn get_shares(self) -> TrafficShares {
        let plain = TrafficShares { bridge: 0.01, overdraft: 0.002, retry: 0.01, ..TrafficShares::default() };
        match self {
            Self::Plain => plain,
            Self::National => TrafficShares {
                largest_payer: 0.25,
                largest_terminal: LARGEST_PAYEE_SHARE,
                custodial: 0.2,
                without_terminal: 0.3,
                new_account: 0.02,
                overdraft: 0.01,
                invoice: 0.5,
                expired_invoice: 0.005,
                keyed: 0.9,
                permanent_key: 0.005,
                status_query: 0.005,
                ..plain
            },
        }
    }
}

impl WorkloadOptions {
    /// Returns the shares of `mix` with the changes that other options make.
    pub(crate) fn get_shares(&self, signing_time: SigningTime) -> TrafficShares {
        let mut shares = self.mix.get_shares();
        for (share, percent) in [
            (&mut shares.keyed, self.keyed_percent),
            (&mut shares.custodial, self.custodial_percent),
            (&mut shares.without_terminal, self.no_terminal_percent),
        ] {
            *share = percent.map_or(*share, |percent| f64::from(percent) / 100.0);
        }
        if signing_time == SigningTime::Presigned {
            shares =
                TrafficShares { without_terminal: 1.0, permanent_key: 0.0, retry: 0.0, status_query: 0.0, ..shares };
            if self.flood_accounts > 0 {
                // A signature for each transfer costs the nodes the most.
                shares.custodial = 0.0;
            }
        }
        // The largest payee has no terminal if the terminals' share cannot hold it.
        if shares.largest_terminal + shares.without_terminal >= 1.0 {
            shares.largest_account = std::mem::take(&mut shares.largest_terminal);
        }
        shares
    }

    /// Returns the part of the total `rate` that is signed at `signing_time`.
    pub(crate) fn select_rate(&self, rate: u32, signing_time: SigningTime) -> u32 {
        let live_rate = rate.min(self.presign_above.unwrap_or(rate));
        if signing_time == SigningTime::Live { live_rate } else { rate - live_rate }
    }
}
