"""The execution of governance actions."""

from .accounts import Accounts
from .genesis import Asset
from .governance_actions import GovernanceKind, GovernanceRequest
from .governance_state import MAX_AMOUNT, GovernanceState
from .staking_state import StakingState
from .transactions import ResultCode

MAX_ASSET_COUNT = 256


def execute_request(
    staking: StakingState, accounts: Accounts, sender: bytes, request: GovernanceRequest
) -> ResultCode:
    state = staking.governance
    if request.kind == GovernanceKind.SET_SIGNERS:
        controls = state.open_controls(sender)
        controls.threshold, controls.signer_keys = request.value, request.keys
        controls.limited_keys.clear()
        return ResultCode.SUCCESS
    if request.kind < GovernanceKind.MINT:
        is_authority = sender == state.authority
        return _execute_as_authority(staking, request) if is_authority else ResultCode.NOT_AUTHORITY
    if request.asset >= len(state.assets) or state.assets[request.asset].issuer != sender:
        return ResultCode.NOT_ISSUER
    return _execute_as_issuer(state, accounts, request, staking.timestamp_ms)


def _execute_as_authority(staking: StakingState, request: GovernanceRequest) -> ResultCode:
    state, address = staking.governance, request.address
    match request.kind:
        case GovernanceKind.SET_AUTHORITY:
            state.authority = address
        case GovernanceKind.SET_BLOCK_LIMIT:
            state.block_limit = request.value
        case GovernanceKind.ADD_ASSET:
            if any(asset.code == request.code for asset in state.assets):
                return ResultCode.ASSET_CODE_USED
            if len(state.assets) == MAX_ASSET_COUNT:
                return ResultCode.TOO_MANY_ASSETS
            state.assets.append(Asset(request.code, request.value, 0, request.fees[0], address))
            state.account_prices.append(request.fees[1])
            state.fee_pools.append(0)
        case GovernanceKind.REMOVE_CANDIDATE:
            if address not in staking.candidates or state.get_controls(address).is_removed:
                return ResultCode.NOT_ADMITTED
            state.open_controls(address).is_removed = True
        case _:
            return _schedule_version(state, request.value, request.term, staking.open_term.term)
    return ResultCode.SUCCESS


def _schedule_version(
    state: GovernanceState, version: int, term: int, open_term: int
) -> ResultCode:
    is_higher = version > state.protocol_version
    if version != state.protocol_version and not (is_higher and term > open_term):
        return ResultCode.INVALID_SCHEDULE
    if state.schedule is None or state.schedule[0] != version:
        state.signalling_keys.clear()
    state.schedule = (version, term) if is_higher else None
    return ResultCode.SUCCESS


def _execute_as_issuer(
    state: GovernanceState, accounts: Accounts, request: GovernanceRequest, timestamp_ms: int
) -> ResultCode:
    index = request.asset
    asset = state.assets[index]
    match request.kind:
        case GovernanceKind.MINT | GovernanceKind.BURN:
            change = request.value if request.kind == GovernanceKind.MINT else -request.value
            if not change:
                return ResultCode.ZERO_AMOUNT
            if asset.supply + change > MAX_AMOUNT:
                return ResultCode.SUPPLY_OVERFLOW
            if accounts.get_available_balance(asset.issuer, index) + change < 0:
                return ResultCode.INSUFFICIENT_FUNDS
            accounts.add_balance(asset.issuer, index, change)
            state.assets[index] = asset._replace(supply=asset.supply + change)
        case GovernanceKind.FREEZE:
            state.open_controls(request.address).frozen_assets.add(index)
        case GovernanceKind.UNFREEZE:
            state.open_controls(request.address).frozen_assets.discard(index)
        case GovernanceKind.SET_FEES:
            state.set_fees(index, request.fees, timestamp_ms)
        case _:
            state.assets[index] = asset._replace(issuer=request.address)
    return ResultCode.SUCCESS
