//! What the services of two participants send each other. Each exchange is one signed request and its signed reply.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tilbury_api::AmountView;
use tilbury_payer::Quote;
use tilbury_service::ReasonCode;
use tilbury_types::{Address, ChainId, Hash};
use utoipa::ToSchema;

use crate::identifiers::{Bic, Text140, Uetr};
use crate::payment::{AccountId, Payment};
use crate::reference::PaymentReference;
use crate::signed::{Signable, Signed};

/// Maximum size of a signed request. It exceeds that of a payment whose fields all have their longest encoding.
pub(crate) const MAX_REQUEST_SIZE: usize = 32 * 1024;
/// Maximum size of a signed reply, which can contain a request.
pub(crate) const MAX_REPLY_SIZE: usize = 2 * MAX_REQUEST_SIZE;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Request {
    pub(crate) chain_id: ChainId,
    pub(crate) from: Bic,
    pub(crate) to: Bic,
    /// Random bytes. They make the request's hash unique, and useless for guessing its content.
    pub(crate) salt: Hash,
    pub(crate) body: RequestBody,
}

impl Signable for Request {
    const DOMAIN: &'static str = "tilbury bank request 1\n";
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestBody {
    Lookup(AccountId),
    Proposal(Box<Proposal>),
    Quote(QuoteRequest),
}

/// A payment that the sender is about to make.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Proposal {
    pub(crate) uetr: Uetr,
    /// The only ID under which the sender pays it: a UUIDv7. The acceptance ends with it.
    pub(crate) order_id: String,
    pub(crate) payment: Payment,
    /// The sender's account, to which a return goes.
    pub(crate) sender_account: Address,
    /// The account from which the amount comes: the sender's, or the dealer's.
    pub(crate) payer_account: Address,
    pub(crate) receiver_account: Address,
}

/// What a dealer needs for a quote. It names no customer.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct QuoteRequest {
    pub(crate) uetr: Uetr,
    pub(crate) order_id: String,
    pub(crate) proposal_hash: Hash,
    pub(crate) creditor_agent: Bic,
    pub(crate) amount: AmountView,
    pub(crate) price_asset: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Reply {
    /// It binds the reply to its request, and so to the chain and both parties.
    pub(crate) request_hash: Hash,
    pub(crate) body: ReplyBody,
}

impl Signable for Reply {
    const DOMAIN: &'static str = "tilbury bank reply 1\n";
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ReplyBody {
    /// The answer to any request.
    Rejected(ReasonCode),
    /// The answer to a look-up.
    Beneficiary(Beneficiary),
    /// The answer to a proposal.
    Accepted,
    /// The answer to a proposal whose sender has signed this other one with the same UETR.
    EarlierProposal(Signed),
    /// The answer to a request for a quote.
    Quote(Box<Quote>),
}

/// What a bank discloses of the holder of an account.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Beneficiary {
    /// The name, which the bank can have shortened.
    pub name: Text140,
    /// The codes of the assets that the account can receive, if the bank states them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assets: Vec<String>,
}

/// A request with a proposal, with the exact JSON that its hash covers.
pub(crate) struct ProposalRequest {
    pub(crate) json: Box<RawValue>,
    pub(crate) hash: Hash,
    pub(crate) debtor_agent: Bic,
    pub(crate) salt: Hash,
    pub(crate) proposal: Proposal,
}

impl ProposalRequest {
    /// Returns `None` unless `json` is a request with a proposal.
    pub(crate) fn parse(json: Box<RawValue>) -> Option<Self> {
        let Request { from, salt, body: RequestBody::Proposal(proposal), .. } =
            serde_json::from_str(json.get()).ok()?
        else {
            return None;
        };
        Some(Self { hash: Request::hash_json(&json), json, debtor_agent: from, salt, proposal: *proposal })
    }

    /// Returns the reference of the transfer that pays it.
    pub(crate) fn to_reference(&self) -> PaymentReference {
        PaymentReference::for_payment(self.proposal.uetr, &self.hash)
    }
}
