//! The way of a submission from its bytes to the backend.
//!
//! The cheapest refusals come first: by structure, by the [`tilbury_node::AdmissionGate`] and by the customer's quota. Only
//! the remaining transactions are copied, hashed and, for a client that has sent invalid signatures, screened.

use std::time::Instant;

use borsh::BorshDeserialize;
use tilbury_api::{ApiError, ErrorCode, MAX_SUBMIT_TRANSACTION_COUNT, Refusal};
use tilbury_node::SubmitError;
use tilbury_types::{Action, BatchError, ChainId, DecodeError, ParsedTransaction, Transaction, decode};

use super::admission::Client;
use super::decoded_size::DecodedSize;
use crate::failure::{Failure, Result};
use crate::limits::check_item_count;
use crate::service::ApiService;

/// A transaction that is not refused yet.
struct Candidate<'a> {
    /// Its index in the submission.
    index: u32,
    transaction: ParsedTransaction<'a>,
    leg_count: usize,
}

/// The transactions of one request.
#[derive(Default)]
pub(super) struct Submitted<'a> {
    candidates: Vec<Candidate<'a>>,
    refusals: Vec<Refusal>,
    decoded_size: DecodedSize,
}

fn decode_prefix<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T> {
    T::deserialize(bytes).map_err(|error| DecodeError(error.to_string()).into())
}

impl<'a> Submitted<'a> {
    /// Parses the encoded `Vec<Transaction>` in `bytes`. It stops at the first one that exceeds a limit.
    pub(super) fn parse_list(chain_id: &ChainId, mut bytes: &'a [u8]) -> Result<Self> {
        let count = decode_prefix::<u32>(&mut bytes)?;
        check_item_count("transactions", count as usize, MAX_SUBMIT_TRANSACTION_COUNT)?;
        let mut submitted = Self { candidates: Vec::with_capacity(count as usize), ..Self::default() };
        for index in 0..count {
            if let Some(transaction) = ParsedTransaction::parse_plain_prefix(chain_id, bytes) {
                bytes = &bytes[transaction.get_size()..];
                submitted.candidates.push(Candidate { index, transaction, leg_count: 1 });
            } else {
                let encoding = bytes;
                submitted.add_transaction(chain_id, index, &decode_prefix(&mut bytes)?, encoding)?;
            }
        }
        Ok(decode::<()>(bytes).map(|()| submitted)?)
    }

    /// Adds the transaction with `index`, which was decoded from the start of `encoding`.
    pub(super) fn add_transaction(
        &mut self,
        chain_id: &ChainId,
        index: u32,
        decoded: &Transaction,
        encoding: &'a [u8],
    ) -> Result<()> {
        self.decoded_size.add_transaction(decoded)?;
        let transaction = match ParsedTransaction::parse_prefix(chain_id, encoding) {
            Ok(transaction) => transaction,
            Err(BatchError::Transaction(error)) => {
                self.add_refusal(index, error.into());
                return Ok(());
            }
            Err(error) => return Err(Failure::new(ErrorCode::MalformedRequest, error)),
        };
        let leg_count = if let Action::Compound(compound) = &decoded.body.action { compound.count_legs() } else { 1 };
        self.candidates.push(Candidate { index, transaction, leg_count });
        Ok(())
    }

    pub(super) fn add_refusal(&mut self, index: u32, error: ApiError) {
        self.refusals.push(Refusal { index, error });
    }

    /// Refuses the candidates for which the backend has no room. The result must be kept until the others are answered.
    fn apply_admission_gate(&mut self, service: &ApiService) -> Option<tilbury_node::AdmissionTicket> {
        let describe_candidate =
            |Candidate { transaction: it, .. }: &Candidate| (it.get_sender(), it.get_weight(), it.get_size());
        let gate = service.backend.get_admission_gate()?;
        let (verdicts, ticket) = gate.admit_transactions(self.candidates.iter().map(describe_candidate));
        if verdicts.contains(&false) {
            let Failure(error) = SubmitError::Overloaded.into();
            let mut verdicts = verdicts.into_iter();
            let refused = self.candidates.extract_if(.., |_| verdicts.next() == Some(false));
            self.refusals.extend(refused.map(|it| Refusal { index: it.index, error: error.clone() }));
        }
        Some(ticket)
    }

    /// Refuses the candidates beyond the quota of `client`. Status 429 would make the client pause its reads too.
    fn apply_quota(&mut self, service: &ApiService, client: &Client) {
        let Some(grant) = client.get_grant() else { return };
        let leg_counts = self.candidates.iter().map(|candidate| candidate.leg_count);
        if let Some((count, failure)) =
            service.limits.transfer_quotas.charge_transactions(grant, leg_counts, Instant::now())
        {
            let error = failure.record_refusal();
            let refused = self.candidates.drain(count..);
            self.refusals.extend(refused.map(|it| Refusal { index: it.index, error: error.clone() }));
        }
    }

    /// Passes the transactions to the backend, and returns the refused ones in ascending order of index.
    pub(super) async fn submit_to_backend(mut self, service: &ApiService, client: &Client) -> Result<Vec<Refusal>> {
        let submitted_count = self.candidates.len() + self.refusals.len();
        let client_key = client.get_rate_key();
        let is_screened = service.signature_screen.is_screened(&client_key, &client.credit, self.candidates.len());
        let ticket = self.apply_admission_gate(service);
        // A submission that waits for the screen uses only its own client's turn, and must keep no other out.
        let _ticket = ticket.filter(|_| !is_screened);
        self.apply_quota(service, client);
        let (mut indices, transactions): (Vec<_>, Vec<_>) =
            self.candidates.drain(..).map(|it| (it.index, it.transaction)).unzip();
        let mut entries = ParsedTransaction::build_entries(&service.chain_id, &transactions);
        if is_screened && !entries.is_empty() {
            let screened = std::mem::take(&mut entries);
            let verdicts = service.signature_screen.verify_entries(client_key.clone(), screened).await?;
            for (index, verdict) in std::mem::take(&mut indices).into_iter().zip(verdicts) {
                match verdict {
                    Ok(entry) => {
                        indices.push(index);
                        entries.push(entry);
                    }
                    Err(error) => self.add_refusal(index, Failure::from(error).0),
                }
            }
        }
        // An empty submission shows a client whether the backend answers.
        if !entries.is_empty() || submitted_count == 0 {
            for Refusal { index, error } in service.backend.submit_transactions(entries).await? {
                self.add_refusal(indices[index as usize], error);
            }
        }
        let mut refusals = self.refusals;
        refusals.sort_by_key(|refusal| refusal.index);
        let accepted_count = submitted_count - refusals.len();
        let has_invalid_signature = refusals.iter().any(|it| it.error.code == ErrorCode::InvalidSignature);
        service.signature_screen.record_result(client_key, &client.credit, accepted_count, has_invalid_signature);
        metrics::counter!("tilbury_gateway_accepted_transactions_total").increment(accepted_count as u64);
        metrics::counter!("tilbury_gateway_refused_transactions_total").increment(refusals.len() as u64);
        Ok(refusals)
    }
}
