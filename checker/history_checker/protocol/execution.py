"""The execution of transactions: fees, the replay window and transfers."""

from .accounts import Accounts
from .encoding import Domain, compute_hash, encode_list, encode_u64
from .governance import execute_request
from .governance_actions import GovernanceKind, GovernanceRequest
from .governance_state import MAX_AMOUNT
from .signatures import has_small_order
from .staking import StakingExecutor
from .staking_state import STAKING_ASSET, StakingState
from .transactions import Receipt, ResultCode, StakingAction, Transaction, Transfer

MAX_VALIDITY_MS = 300_000
MAX_OFFLINE_VALIDITY_MS = 604_800_000
OFFLINE_BUCKET_S = 3600
REPLAY_PREFIX_LENGTH = 16
SINGLE_USE_SALT_MARKER = 0x4F4E
SINGLE_USE_PERIOD_S = 900
SINGLE_USE_BUCKET_S = 300
OFFLINE_SALT_BUCKET_S = 86_400
MAX_SHARED_SALT_COUNT = 1_048_576


def _round_up(value: int, multiple: int) -> int:
    return value + -value % multiple


def _get_fee_asset(item: Transaction) -> int:
    if isinstance(item.action, StakingAction):
        return STAKING_ASSET
    return item.action.asset if isinstance(item.action, Transfer) else item.action.fee_asset


class TransactionExecutor:
    def __init__(self, staking: StakingState, accounts: Accounts) -> None:
        self._staking, self._governance, self._accounts = staking, staking.governance, accounts
        # Each bucket is an insertion-ordered set of prefixes.
        self._replay_buckets: dict[int, dict[bytes, None]] = {}

    def encode_replay_buckets(self) -> bytes:
        return encode_list(
            encode_u64(second)
            + encode_u64(len(prefixes))
            + compute_hash(Domain.REPLAY_BUCKET, b"".join(prefixes))
            for second, prefixes in sorted(self._replay_buckets.items())
        )

    def remove_expired_buckets(self) -> None:
        for second in [s for s in self._replay_buckets if s < self._staking.timestamp_ms // 1000]:
            del self._replay_buckets[second]

    def _is_authorized(self, item: Transaction) -> bool:
        controls = self._governance.get_controls(item.sender)
        keys = controls.signer_keys or (item.sender,)
        if self._governance.protocol_version >= 2 and any(
            map(has_small_order, item.list_ed25519_keys())
        ):
            return False
        return len(item.signatures) >= controls.threshold and all(
            k in keys for k, _ in item.signatures
        )

    def _compute_fee(self, item: Transaction, asset: int) -> int | None:
        """Return `None` if the sender cannot or may not pay it."""
        state, action = self._governance, item.action
        if asset >= len(state.assets):
            return None
        if isinstance(action, GovernanceRequest) and state.assets[asset].issuer == item.sender:
            return 0
        sets_signers = (
            isinstance(action, GovernanceRequest) and action.kind == GovernanceKind.SET_SIGNERS
        )
        has_price = sets_signers or item.max_fee is not None or item.sender not in self._accounts
        fee, price = state.get_charged_fees(asset)
        fee = min(fee + has_price * price, MAX_AMOUNT)
        is_frozen = asset in state.get_controls(item.sender).frozen_assets
        is_above_maximum = item.max_fee is not None and fee > item.max_fee
        is_funded = fee <= self._accounts.get_balance(item.sender, asset)
        return fee if is_funded and not (is_frozen or is_above_maximum) else None

    def _charge_fee(self, sender: bytes, asset: int, fee: int) -> None:
        self._accounts.add_balance(sender, asset, -fee)
        self._governance.fee_pools[asset] += fee

    def execute_transaction(self, item: Transaction, staking: StakingExecutor) -> Receipt | None:
        """Return `None` if the transaction is skipped."""
        prefix, expiry_s = item.id[:REPLAY_PREFIX_LENGTH], item.valid_until_ms // 1000
        max_validity_ms, asset = MAX_VALIDITY_MS, _get_fee_asset(item)
        if item.max_fee is not None:
            max_validity_ms, expiry_s = (
                MAX_OFFLINE_VALIDITY_MS,
                _round_up(expiry_s, OFFLINE_BUCKET_S),
            )
        if (
            not 0 <= item.valid_until_ms - self._staking.timestamp_ms <= max_validity_ms
            or prefix in self._replay_buckets.get(expiry_s, ())
            or not self._is_authorized(item)
            or (fee := self._compute_fee(item, asset)) is None
        ):
            return None
        self._charge_fee(item.sender, asset, fee)
        account = self._accounts.open_account(item.sender)
        account.outgoing_sequence += 1
        receipt = Receipt(item.id, item.sender, account.outgoing_sequence, fee, 0, None, 0)
        receipt = self._execute_once(item, staking, receipt)
        self._replay_buckets.setdefault(expiry_s, {})[prefix] = None
        return receipt

    def _execute_once(
        self, item: Transaction, staking: StakingExecutor, receipt: Receipt
    ) -> Receipt:
        """Run the action unless the transaction has a single-use salt that is used."""
        now_s, salt_prefix = self._staking.timestamp_ms // 1000, None
        action, version = item.action, self._governance.protocol_version
        if isinstance(action, Transfer):
            receipt = receipt._replace(transfer=action)
        elif isinstance(action, GovernanceRequest):
            receipt = receipt._replace(governance_encoding=action.encoding)
        first_version = 3 if isinstance(action, StakingAction) else 2
        if version >= first_version and item.salt >> 48 == SINGLE_USE_SALT_MARKER:
            salt_hash = compute_hash(Domain.SINGLE_USE_SALT, item.sender + encode_u64(item.salt))
            salt_prefix = salt_hash[:REPLAY_PREFIX_LENGTH]
            if any(s >= now_s and salt_prefix in b for s, b in self._replay_buckets.items()):
                return receipt._replace(code=ResultCode.SALT_USED)
        if isinstance(action, Transfer):
            receipt = self._execute_transfer(action, item.max_fee, receipt)
        elif isinstance(action, StakingAction):
            receipt = receipt._replace(code=staking.execute_action(item.sender, action))
        else:
            code = execute_request(self._staking, self._accounts, item.sender, action)
            receipt = receipt._replace(code=code)
        if salt_prefix and receipt.code == ResultCode.SUCCESS:
            self._replay_buckets.setdefault(self._choose_salt_expiry(item), {})[salt_prefix] = None
        return receipt

    def _choose_salt_expiry(self, item: Transaction) -> int:
        """Return the bucket of the single-use salt of a successful transaction."""
        end_s = self._staking.timestamp_ms // 1000 + SINGLE_USE_PERIOD_S
        long_expiry_s = _round_up(end_s + MAX_OFFLINE_VALIDITY_MS // 1000, OFFLINE_SALT_BUCKET_S)
        is_shared = bool(self._governance.get_controls(item.sender).signer_keys)
        has_capacity = len(self._replay_buckets.get(long_expiry_s, ())) < MAX_SHARED_SALT_COUNT
        is_long_lived = item.max_fee is not None or (is_shared and has_capacity)
        if self._governance.protocol_version >= 3 and is_long_lived:
            return long_expiry_s
        return _round_up(end_s, SINGLE_USE_BUCKET_S)

    def _execute_transfer(
        self, transfer: Transfer, max_fee: int | None, receipt: Receipt
    ) -> Receipt:
        recipient, lane, asset, amount = transfer[:4]
        accounts, sender = self._accounts, receipt.sender
        price = 0 if recipient in accounts else self._governance.get_charged_fees(asset)[1]
        if not amount:
            return receipt._replace(code=ResultCode.ZERO_AMOUNT)
        if asset in self._governance.get_controls(recipient).frozen_assets:
            return receipt._replace(code=ResultCode.RECIPIENT_FROZEN)
        if max_fee is not None and receipt.fee + price > max_fee:
            return receipt._replace(code=ResultCode.FEE_ABOVE_MAXIMUM)
        if amount + price > accounts.get_balance(sender, asset):
            return receipt._replace(code=ResultCode.INSUFFICIENT_FUNDS)
        self._charge_fee(sender, asset, price)
        accounts.add_balance(sender, asset, -amount)
        accounts.add_balance(recipient, asset, amount)
        sequences = accounts.open_account(recipient).incoming_sequences
        sequences[lane] = sequences.get(lane, 0) + 1
        return receipt._replace(fee=receipt.fee + price, incoming_sequence=sequences[lane])
