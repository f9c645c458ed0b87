//! JSON views of the governance state, and actions in plain words.

use serde::{Deserialize, Serialize};
use tilbury_types::{
    Action, Address, Amount, AssetFees, AssetId, AssetLimit, AssetRecord, Compound, Endpoint, GovernanceAction,
    GovernanceState, Height, Instruction, Leg, LimitedKeyChange, STAKING_ASSET, ScheduledLimits, Setting, SignerSet,
    StakingAction, Term, Transfer,
};
use utoipa::ToSchema;

use crate::{AmountView, LimitedKeyView, ReferenceView, format_amount};

/// The roles and the assets of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GovernanceView {
    /// The last block whose effects the view includes.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The protocol version in effect.
    pub protocol_version: u16,
    /// The version that waits for its term and for the signals of a quorum.
    pub scheduled_version: Option<u16>,
    /// The earliest term of that version.
    #[schema(value_type = Option<u64>)]
    pub scheduled_term: Option<Term>,
    /// The account with the role of the authority.
    #[schema(value_type = String)]
    pub authority: Address,
    /// Maximum number of signatures in a block's batches.
    pub block_limit: u32,
    /// The assets, in the order of their indices.
    pub assets: Vec<AssetView>,
}

/// An asset. Amounts are exact decimal values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetView {
    /// The ticker code.
    pub code: String,
    /// Number of decimal places of one base unit.
    pub decimals: u8,
    /// The sum of all balances, stakes and undistributed fees.
    pub supply: String,
    /// The flat fee of a transaction.
    pub fee: String,
    /// The surcharge of a transaction that creates an account, sets signers or is signed offline.
    pub account_price: String,
    /// The issuer's account.
    #[schema(value_type = String)]
    pub issuer: Address,
}

impl GovernanceView {
    /// Returns the view of `state`, which includes the block at `height`.
    pub fn new(height: Height, state: &GovernanceState) -> Self {
        let to_view = |(asset, account_price): (&AssetRecord, &Amount)| {
            let [supply, fee, account_price] =
                [asset.supply, asset.fee, *account_price].map(|amount| format_amount(amount, asset.decimals));
            AssetView {
                code: asset.code.clone(),
                decimals: asset.decimals,
                supply,
                fee,
                account_price,
                issuer: asset.issuer,
            }
        };
        Self {
            height,
            protocol_version: state.protocol_version,
            scheduled_version: state.schedule.map(|schedule| schedule.version),
            scheduled_term: state.schedule.map(|schedule| schedule.term),
            authority: state.authority,
            block_limit: state.block_limit,
            assets: state.assets.iter().zip(&state.account_prices).map(to_view).collect(),
        }
    }
}

/// Who can sign for an account, and what it may not do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControlsView {
    /// The account.
    #[schema(value_type = String)]
    pub address: Address,
    /// Number of `signers` that must sign a transaction.
    pub threshold: u8,
    /// The keys that can sign. Until the account sets others, that is its address.
    #[schema(value_type = Vec<String>)]
    pub signers: Vec<Address>,
    /// The keys that can pay within limits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limited_keys: Vec<LimitedKeyView>,
    /// The codes of the assets in which the account is frozen.
    pub frozen_assets: Vec<String>,
    /// Whether the authority has removed the candidate that the account owns.
    pub is_removed: bool,
    /// The codes of the restricted assets whose issuers have not admitted the account.
    #[serde(default)]
    pub unadmitted_assets: Vec<String>,
    /// The non-zero sums of the account's open holds.
    #[serde(default)]
    pub held: Vec<AmountView>,
    /// Each non-zero balance without its open holds.
    #[serde(default)]
    pub available: Vec<AmountView>,
    /// Whether `held`, `available` and all `limits` are empty because the client's access token does not cover the account.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hides_amounts: bool,
    /// Whether the address has no account, so that a payment to it costs the account price.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_absent: bool,
    /// The last block that this view includes. Gateways before 0.5.0 omit it.
    #[serde(default)]
    #[schema(value_type = Option<u64>)]
    pub height: Option<Height>,
}

impl ControlsView {
    /// Returns the limited key `key` of the account, if it has that.
    pub fn find_limited_key(&self, key: &Address) -> Option<&LimitedKeyView> {
        self.limited_keys.iter().find(|it| it.key == *key)
    }
}

/// Returns `amount` of `asset` with its code. An asset outside `assets` is shown in base units, and says so.
pub fn describe_amount(assets: &[AssetRecord], asset: AssetId, amount: Amount) -> String {
    let unit = if usize::from(asset.0) < assets.len() { "" } else { "base units of asset " };
    let AmountView { asset, value } = AmountView::new(assets, asset, amount);
    format!("{value} {unit}{asset}")
}

/// Returns every field of `action` in plain words, on one line. Text that the sender chose is quoted and escaped.
pub fn describe_action(assets: &[AssetRecord], action: &Action) -> String {
    match action {
        Action::Transfer(transfer) => describe_transfer(assets, transfer),
        Action::Staking(action) => describe_staking(assets, action),
        Action::Governance(request) => describe_governance(assets, &request.action),
        Action::Compound(compound) => describe_compound(assets, compound),
    }
}

/// As [`describe_action`], for one leg of a compound transaction.
pub fn describe_leg(assets: &[AssetRecord], leg: &Leg) -> String {
    let get_code = || AmountView::new(assets, leg.get_fee_asset(), Amount(0)).asset;
    match leg {
        Leg::Transfer(transfer) => describe_transfer(assets, transfer),
        Leg::Staking(action) => describe_staking(assets, action),
        Leg::Governance(request) => describe_governance(assets, &request.action),
        Leg::PayInvoice { transfer, expiry_s } => {
            format!("{}, for a request that expires at Unix time {expiry_s}", describe_transfer(assets, transfer))
        }
        Leg::Cancel { .. } => "cancel the idempotency key".into(),
        Leg::Configure { setting, .. } => describe_setting(assets, *setting),
        Leg::SetKeyQuota { asset, quota, .. } => {
            let quota = quota.map_or("an equal share".into(), |quota| format!("{quota} entries"));
            format!("set the key quota of {} to {quota}", AmountView::new(assets, *asset, Amount(0)).asset)
        }
        Leg::Hold(hold) => {
            let lock = hold.hash_lock.map(|lock| format!(", under hash lock {lock}")).unwrap_or_default();
            let request = hold.request_expiry_s.map(|it| format!(", for a request that expires at Unix time {it}"));
            let (transfer, request) = (describe_transfer(assets, &hold.transfer), request.unwrap_or_default());
            format!("hold until Unix time {}{lock}{request}: {transfer}", hold.expiry_s)
        }
        Leg::Capture(capture) => {
            format!("capture {} of hold {}", describe_amount(assets, capture.asset, capture.amount), capture.hold_id)
        }
        Leg::Release { hold_id, .. } => format!("release hold {hold_id}"),
        Leg::SetRestriction { is_restricted: true, .. } => format!("restrict {} to admitted holders", get_code()),
        Leg::SetRestriction { .. } => format!("remove the restriction of {}", get_code()),
        Leg::SetAdmission { holder, is_admitted: true, .. } => format!("admit {holder} as a holder of {}", get_code()),
        Leg::SetAdmission { holder, .. } => format!("revoke the admission of {holder} to {}", get_code()),
        Leg::SetLimitedKey(change) => describe_key_change(assets, change),
    }
}

fn describe_key_change(assets: &[AssetRecord], LimitedKeyChange { key, limits, .. }: &LimitedKeyChange) -> String {
    let Some(limits) = limits else { return format!("remove the limited key {key}") };
    let describe_limit = |limit: &AssetLimit| {
        let [payment, day] = [limit.max_payment, limit.daily_limit].map(|it| describe_amount(assets, limit.asset, it));
        format!("{payment} per payment and {day} per day")
    };
    let amounts = Vec::from_iter(limits.assets.iter().map(describe_limit)).join(", and ");
    format!("let the key {key} spend up to {amounts}, until Unix time {}", limits.expiry_s)
}

fn describe_setting(assets: &[AssetRecord], setting: Setting) -> String {
    match setting {
        Setting::ScheduleLimits(ScheduledLimits { term, limits }) => format!(
            "elect {} seats from term {term}, with at most {} swaps and a minimum stake of {}",
            limits.seat_count,
            limits.max_swap_count,
            describe_amount(assets, STAKING_ASSET, Amount(limits.minimum_stake.0))
        ),
        Setting::ListGateway(network_key) => format!("list the gateway with network key {network_key}"),
        Setting::UnlistGateway(network_key) => format!("unlist the gateway with network key {network_key}"),
    }
}

fn describe_compound(assets: &[AssetRecord], compound: &Compound) -> String {
    let Compound { is_atomic, is_offline, previous, unless_key, max_fees, instructions } = compound;
    let mut clauses = Vec::from_iter(is_atomic.then(|| "atomic".to_string()));
    clauses.extend(is_offline.then(|| "offline".to_string()));
    clauses.extend(previous.map(|id| format!("after transaction {id}")));
    clauses.extend(unless_key.map(|id| format!("unless key {id} is used")));
    clauses.extend(max_fees.iter().map(|(asset, fee)| format!("fees up to {}", describe_amount(assets, *asset, *fee))));
    for Instruction { owner, key, legs } in instructions {
        let owner = owner.map_or("the sender".into(), |owner| owner.to_string());
        let key = key.map(|key| format!(" with idempotency key {} until Unix time {}", key.id, key.deadline_s));
        let legs = Vec::from_iter(legs.iter().map(|leg| describe_leg(assets, leg)));
        clauses.push(format!("as {owner}{}: {}", key.unwrap_or_default(), legs.join(", then ")));
    }
    clauses.join("; ")
}

fn describe_transfer(assets: &[AssetRecord], transfer: &Transfer) -> String {
    let Transfer { recipient, lane, asset, amount, reference } = transfer;
    let describe_reference = |view: ReferenceView| match view.text.filter(|_| view.kind != "refund") {
        Some(text) => format!(", {} {text:?}", view.kind),
        None => format!(", {} {}", view.kind, view.hex),
    };
    let purpose = ReferenceView::new(reference).map(describe_reference).unwrap_or_default();
    format!("pay {} to {recipient}, lane {lane}{purpose}", describe_amount(assets, *asset, *amount))
}

fn describe_staking(assets: &[AssetRecord], action: &StakingAction) -> String {
    let describe_stake = |units| describe_amount(assets, STAKING_ASSET, Amount(units));
    let describe_endpoint = |it: &Endpoint| format!("network key {} and address {:?}", it.network_key, it.address);
    match action {
        StakingAction::Admit(owner) => format!("admit the candidate {owner}"),
        StakingAction::Register(node) => {
            format!("register a node with vote key {}, {}", node.key.vote_key, describe_endpoint(&node.endpoint))
        }
        StakingAction::Bond(stake) => format!("bond {}", describe_stake(stake.0)),
        StakingAction::Unbond(stake) => format!("unbond {}", describe_stake(stake.0)),
        StakingAction::Withdraw => "withdraw the unbonded stake".into(),
        StakingAction::Unjail => "unjail the candidate".into(),
        StakingAction::RotateVoteKey(key) => format!("replace the vote key with {}", key.vote_key),
        StakingAction::SetEndpoint(endpoint) => format!("move the node to {}", describe_endpoint(endpoint)),
    }
}

fn describe_governance(assets: &[AssetRecord], action: &GovernanceAction) -> String {
    let get_code = |asset: &AssetId| AmountView::new(assets, *asset, Amount(0)).asset;
    match action {
        GovernanceAction::SetSigners(SignerSet { threshold, keys }) => {
            let keys: Vec<_> = keys.iter().map(Address::to_string).collect();
            format!("replace the account's signers with {threshold} of {}", keys.join(", "))
        }
        GovernanceAction::SetAuthority(account) => format!("hand the role of the authority to {account}"),
        GovernanceAction::SetBlockLimit(limit) => format!("set the block limit to {limit} signatures"),
        GovernanceAction::AddAsset { code, decimals, fees, issuer } => {
            let [fee, price] = [fees.fee, fees.account_price].map(|amount| format_amount(amount, *decimals));
            format!(
                "add the asset {code} with {decimals} decimals, fee {fee}, account price {price} and issuer {issuer}"
            )
        }
        GovernanceAction::RemoveCandidate(owner) => format!("remove the candidate {owner}"),
        GovernanceAction::ScheduleVersion(schedule) => {
            format!("schedule protocol version {} for term {}", schedule.version, schedule.term)
        }
        GovernanceAction::Mint(asset, amount) => format!("mint {}", describe_amount(assets, *asset, *amount)),
        GovernanceAction::Burn(asset, amount) => format!("burn {}", describe_amount(assets, *asset, *amount)),
        GovernanceAction::Freeze(asset, account) => format!("freeze {account} in {}", get_code(asset)),
        GovernanceAction::Unfreeze(asset, account) => format!("unfreeze {account} in {}", get_code(asset)),
        GovernanceAction::SetFees(asset, AssetFees { fee, account_price }) => {
            let [fee, price] = [fee, account_price].map(|amount| describe_amount(assets, *asset, *amount));
            format!("set the fee to {fee} and the account price to {price}")
        }
        GovernanceAction::SetIssuer(asset, account) => {
            format!("hand the role of the issuer of {} to {account}", get_code(asset))
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{Lane, Reference, ShortBytes};

    use super::*;

    #[test]
    fn description_escapes_the_reference_and_never_guesses_the_precision() {
        let (recipient, code) = (Address([1; 32]), "USD".into());
        let assets = [AssetRecord { code, decimals: 2, supply: Amount(0), fee: Amount(0), issuer: recipient }];
        let reference = Reference::Invoice(ShortBytes::new(b"a\nmint").unwrap());
        for (asset, expected_amount) in [(0, "12.50 USD"), (1, "1250 base units of asset #1")] {
            let (asset, amount, reference) = (AssetId(asset), Amount(1250), reference.clone());
            let action = Action::Transfer(Transfer { recipient, lane: Lane(3), asset, amount, reference });
            let expected = format!(r#"pay {expected_amount} to {recipient}, lane 3, invoice "a\nmint""#);
            assert_eq!(describe_action(&assets, &action), expected);
        }
    }
}
