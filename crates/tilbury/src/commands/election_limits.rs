//! The limits of elections, as commands read and change them.

use anyhow::{Context, anyhow, ensure};
use tilbury_api::{LimitsView, ValidatorsView, parse_amount};
use tilbury_payment_file::parse_typed_amount;
use tilbury_types::{ElectionLimits, Genesis, ScheduledLimits, Stake, Term};

/// The smallest set that tolerates a faulty seat.
const MIN_TOLERANT_SEAT_COUNT: u16 = 4;

#[derive(clap::Args)]
pub(super) struct LimitsArguments {
    /// The first term whose set is elected under these limits. `tilbury staking status` shows the current term.
    #[arg(long, value_name = "N")]
    term: u64,
    /// The number of seats. Each election adds or removes at most a third of the current ones.
    #[arg(long, value_name = "N")]
    seat_count: u16,
    /// The maximum number of new vote keys per election. The default, and the maximum, is a third of the seats.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    max_swap_count: Option<u16>,
    /// The lowest electable stake, such as 1000.
    #[arg(long, value_name = "AMOUNT")]
    minimum_stake: String,
    /// Confirm that the set shrinks below 4 seats, or below --seat-count unless more candidates bond the minimum stake.
    #[arg(long)]
    allow_fewer_seats: bool,
}

fn parse_stake(genesis: &Genesis, text: &str) -> anyhow::Result<Stake> {
    Ok(Stake(parse_amount(text, genesis.assets[0].decimals).context("the gateway reports an invalid stake")?.0))
}

/// Returns the limits of the next election. A gateway of release 0.3.0 reports none, and its chain has those of genesis.
pub(super) fn find_next_limits(genesis: &Genesis, view: &ValidatorsView) -> anyhow::Result<ElectionLimits> {
    let Some(limits) = view.limits.iter().rfind(|limits| limits.term <= view.elected_term.next()) else {
        return Ok(genesis.parameters.get_initial_limits());
    };
    let LimitsView { seat_count, max_swap_count, .. } = *limits;
    Ok(ElectionLimits { seat_count, max_swap_count, minimum_stake: parse_stake(genesis, &limits.minimum_stake)? })
}

impl LimitsArguments {
    pub(super) fn build_schedule(&self, genesis: &Genesis) -> anyhow::Result<ScheduledLimits> {
        let (text, seat_count) = (&self.minimum_stake, self.seat_count);
        let amount = parse_typed_amount(text, &genesis.assets[0])
            .map_err(|error| anyhow!("--minimum-stake {text:?} {error}"))?;
        let max_swap_count = self.max_swap_count.unwrap_or(seat_count / 3);
        let limits = ElectionLimits { seat_count, max_swap_count, minimum_stake: Stake(amount.0) };
        Ok(ScheduledLimits { term: Term(self.term), limits })
    }

    /// Refuses a term that is elected, and a minimum stake that would leave seats empty.
    pub(super) fn check_schedule(&self, genesis: &Genesis, view: &ValidatorsView) -> anyhow::Result<()> {
        let ScheduledLimits { term, limits } = self.build_schedule(genesis)?;
        ensure!(
            term > view.elected_term,
            "--term is {term}, but the set of term {} is already elected",
            view.elected_term
        );
        ensure!(
            self.allow_fewer_seats || limits.seat_count >= MIN_TOLERANT_SEAT_COUNT,
            "with --seat-count {}, one faulty validator stops the chain; pass --allow-fewer-seats to confirm",
            limits.seat_count
        );
        let mut electable_count = 0;
        for candidate in view.candidates.iter().filter(|candidate| !candidate.is_jailed && !candidate.is_removed) {
            electable_count += usize::from(parse_stake(genesis, &candidate.bonded_stake)? >= limits.minimum_stake);
        }
        let seated_count = view.elected_seats.len();
        ensure!(
            self.allow_fewer_seats || electable_count >= seated_count.min(limits.seat_count.into()),
            "only {electable_count} candidates have bonded --minimum-stake {}, so the set of {seated_count} seats would \
             shrink; pass --allow-fewer-seats to confirm",
            self.minimum_stake
        );
        Ok(())
    }
}
