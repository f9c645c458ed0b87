//! One key that receives every sequence of requests, restarts, fences and recoveries, and may start from version 1.
//!
//! The property concerns pairs, so a state remembers one earlier statement, which the model chooses freely.

use stateright::{Model, Property};
use tilbury_consensus::{Fence, Recovery, RoundWatermark, SignerRule, SignerState, Version1Watermark, VoteWatermark};
use tilbury_types::{CommitVote, Height, Round, RoundBlock, Statement, Term, Vote};

use crate::block_tree::{BlockTree, format_statement};
use crate::migration::upgrade_signer;
use crate::transition_table::{TransitionTable, sign_statement};

const TERMS: [Term; 2] = [Term(0), Term(1)];
const ROUNDS: [Round; 2] = [Round(1), Round(2)];
const MAX_HEIGHT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct History {
    rule: SignerRule,
    /// The remembered statement, with its term.
    earlier: Option<(Term, Statement)>,
    is_from_version_1: bool,
    /// Whether a recovery has missed the remembered statement.
    is_hidden: bool,
    has_conflict: bool,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    Sign {
        term: Term,
        statement: Statement,
        is_remembered: bool,
    },
    Restart,
    /// The file is lost, and the fence ends in the term after the remembered statement.
    Fence,
    /// The file is lost, and `signer recover` runs on a node at this position.
    Recover {
        round: RoundWatermark,
        finalized_height: Height,
        is_shown: bool,
    },
}

/// Slashable pairs, and a lock with an ack or a lock of another block in its round.
fn is_forbidden_pair(first: &Statement, second: &Statement) -> bool {
    match (first, second) {
        (Statement::Lock(lock), Statement::RoundAck(other) | Statement::Lock(other))
        | (Statement::RoundAck(other), Statement::Lock(lock)) => {
            (lock.term, lock.round) == (other.term, other.round) && lock.block != other.block
        }
        _ => first.conflicts_in_version_2(second),
    }
}

/// Returns whether a recovery at this position must be safe although no node shows `statement`.
fn may_be_hidden(statement: &Statement, round: RoundWatermark, finalized_height: Height) -> bool {
    match statement {
        // An early vote needs a final parent of its source.
        Statement::Vote(vote) => vote.source.height <= finalized_height.next(),
        _ => RoundWatermark::from_statement(statement).is_some_and(|watermark| watermark <= round),
    }
}

/// Sources are decided, so this takes conflicting decisions. Only after a recovery does the signer rely on their absence.
fn have_rival_sources(first: &Statement, second: &Statement) -> bool {
    let watermarks = VoteWatermark::from_statement(first).zip(VoteWatermark::from_statement(second));
    watermarks.is_some_and(|(first, second)| {
        first.source_height == second.source_height && first.source_hash != second.source_hash
    })
}

fn apply_event(mut history: History, event: &Event) -> Option<History> {
    let state = match (*event, history.earlier) {
        _ if history.has_conflict => return None,
        (Event::Sign { statement, .. }, Some((_, earlier)))
            if history.is_hidden && have_rival_sources(&earlier, &statement) =>
        {
            return None;
        }
        (Event::Sign { term, statement, is_remembered }, earlier) => {
            let has_conflict = earlier.is_some_and(|(_, earlier)| is_forbidden_pair(&earlier, &statement));
            let rule = sign_statement(history.rule, &statement)?;
            return match (is_remembered, earlier) {
                (true, Some(_)) => None,
                (true, None) => Some(History { rule, earlier: Some((term, statement)), ..history }),
                (false, _) => Some(History { rule, has_conflict, ..history }),
            };
        }
        (Event::Restart, _) => *history.rule.get_state(),
        (_, None) => return None,
        (Event::Fence, Some((term, _))) => {
            SignerState { fence: Some(Fence::UntilTerm(term.next())), ..SignerState::default() }
        }
        (Event::Recover { round, finalized_height, is_shown }, Some((_, earlier))) => {
            let mut state = SignerState::new_fenced();
            if is_shown {
                state.raise_to(&earlier);
            } else if history.is_from_version_1 || !may_be_hidden(&earlier, round, finalized_height) {
                return None;
            }
            history.is_hidden |= !is_shown;
            state.recover(&Recovery {
                round,
                finalized_height,
                transition_votes: history.is_from_version_1.then_some(&[]),
            });
            state
        }
    };
    Some(History { rule: SignerRule::new(state), ..history })
}

/// Returns every vote and commit of version 1.
fn list_source_statements(tree: &BlockTree) -> Vec<(Term, Statement)> {
    let list_statements = |term| {
        let votes = tree.iterate_links().map(move |(source, target)| Statement::Vote(Vote { term, source, target }));
        let commits = tree.blocks.iter().map(move |block| Statement::Commit(CommitVote { term, block: *block }));
        votes.chain(commits).map(move |statement| (term, statement))
    };
    TERMS.into_iter().flat_map(list_statements).collect()
}

/// Returns the statements of each round for two rival blocks.
fn list_round_statements(tree: &BlockTree) -> Vec<(Term, Statement)> {
    let rounds = TERMS.into_iter().flat_map(|term| ROUNDS.map(|round| (term, round)));
    let subjects =
        rounds.flat_map(|(term, round)| [1, 2].map(|index| RoundBlock { term, round, block: tree.blocks[index] }));
    subjects
        .flat_map(|it| [Statement::RoundProposal, Statement::RoundAck, Statement::Lock].map(|kind| (it.term, kind(it))))
        .collect()
}

/// The two watermarks are independent, so each has a table of its own.
pub(crate) struct SignerModel([(Vec<Event>, TransitionTable<History>, usize); 2]);

impl SignerModel {
    pub(crate) fn new() -> Self {
        let tree = BlockTree::new(MAX_HEIGHT, &[0, 2]);
        let (source_statements, round_statements) = (list_source_statements(&tree), list_round_statements(&tree));
        let build_history = |earlier: Option<(Term, Statement)>| History {
            rule: upgrade_signer(earlier.and_then(|(_, statement)| Version1Watermark::from_statement(&statement))),
            earlier,
            is_from_version_1: earlier.is_some(),
            is_hidden: false,
            has_conflict: false,
        };
        let build_table =
            |statements: &[(Term, Statement)], version_1_statements: &[_], positions: Vec<(RoundWatermark, Height)>| {
                let mut events = vec![Event::Restart, Event::Fence];
                for flag in [false, true] {
                    events.extend(statements.iter().map(|&(term, statement)| Event::Sign {
                        term,
                        statement,
                        is_remembered: flag,
                    }));
                    events.extend(positions.iter().map(|&(round, finalized_height)| Event::Recover {
                        round,
                        finalized_height,
                        is_shown: flag,
                    }));
                }
                let histories: Vec<_> =
                    version_1_statements.iter().copied().map(Some).chain([None]).map(build_history).collect();
                let (initial_count, table) = (histories.len(), TransitionTable::new(histories, &events, apply_event));
                (events, table, initial_count)
            };
        let rounds: Vec<_> =
            TERMS.into_iter().flat_map(|term| ROUNDS.map(|round| RoundWatermark { term, round })).collect();
        Self([
            build_table(
                &source_statements,
                &source_statements,
                (0..MAX_HEIGHT).map(|it| (rounds[0], Height(it))).collect(),
            ),
            build_table(&round_statements, &[], rounds.iter().map(|round| (*round, Height(0))).collect()),
        ])
    }
}

impl Model for SignerModel {
    /// The indices of the table and of the history.
    type State = (usize, usize);
    /// The indices of the table and of the event.
    type Action = (usize, usize);

    fn init_states(&self) -> Vec<Self::State> {
        (0..)
            .zip(&self.0)
            .flat_map(|(table_index, (_, _, count))| (0..*count).map(move |index| (table_index, index)))
            .collect()
    }

    fn actions(&self, &(table_index, _): &Self::State, actions: &mut Vec<Self::Action>) {
        actions.extend((0..self.0[table_index].0.len()).map(|event_index| (table_index, event_index)));
    }

    fn next_state(&self, &(table_index, index): &Self::State, (_, event_index): Self::Action) -> Option<Self::State> {
        Some((table_index, self.0[table_index].1.transitions[index][event_index]? as usize))
    }

    fn format_action(&self, &(table_index, event_index): &Self::Action) -> String {
        match self.0[table_index].0[event_index] {
            Event::Sign { statement, .. } => format_statement(&statement),
            other => format!("{other:?}"),
        }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_safe =
            |model: &Self, &(table_index, index): &Self::State| !model.0[table_index].1.states[index].has_conflict;
        vec![Property::always(crate::SAFETY_PROPERTY, is_safe)]
    }
}
