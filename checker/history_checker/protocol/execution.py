"""The execution of transactions: authorization, the replay window and single actions."""

from collections import Counter

from .accounts import Accounts
from .actions import Action, StakingAction, Transfer
from .allowances import Allowances
from .compound import Compound, get_fee_asset
from .compound_execution import BlockContext, CompoundExecution
from .encoding import Domain, compute_hash, encode_list, encode_u64
from .governance import execute_request
from .governance_actions import GovernanceKind, GovernanceRequest
from .governance_state import MAX_AMOUNT
from .signatures import has_small_order
from .staking_state import StakingState
from .transactions import Receipt, ResultCode, Transaction
from .transfers import charge_fee, execute_transfer

MAX_VALIDITY_MS = 300_000
MAX_OFFLINE_VALIDITY_MS = 604_800_000
OFFLINE_BUCKET_S = 3600
REPLAY_PREFIX_LENGTH = 16
CHANGEOVER_NAME = b"tilbury:changeover"
CHANGEOVER_SALT_MARKER = 0x5636
SINGLE_USE_SALT_MARKER = 0x4F4E
SINGLE_USE_PERIOD_S = 900
SINGLE_USE_BUCKET_S = 300
OFFLINE_SALT_BUCKET_S = 86_400
MAX_SHARED_SALT_COUNT = 1_048_576


def _round_up(value: int, multiple: int) -> int:
    return value + -value % multiple


def _compute_completion_entry(transaction_id: bytes) -> bytes:
    return compute_hash(Domain.COMPLETION, transaction_id)[:REPLAY_PREFIX_LENGTH]


def _compute_changeover_digest(owner: bytes) -> bytes:
    key_id = compute_hash(Domain.KEY_ID, bytes(4) + CHANGEOVER_NAME)[:16]
    return compute_hash(Domain.KEY_ENTRY, owner + key_id)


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

    def _authorize_parties(self, item: Transaction) -> dict[bytes, bytes] | None:
        """Return the limited key of each party that needs one, or `None` if `item` is skipped."""
        version = self._governance.protocol_version
        if version >= 2 and any(map(has_small_order, item.list_ed25519_keys())):
            return None
        keys = {key for key, _ in item.signatures}
        controls = {party: self._governance.get_controls(party) for party in item.collect_parties()}
        signers = {p: keys.intersection(it.signer_keys or (p,)) for p, it in controls.items()}
        signer_counts = Counter(key for party_keys in signers.values() for key in party_keys)
        party_counts = signer_counts + Counter(k for c in controls.values() for k in c.limited_keys)
        if keys - party_counts.keys():
            return None
        limited_keys = {}
        for party, record in controls.items():
            count = sum(version < 6 or signer_counts[key] == 1 for key in signers[party])
            if count < record.threshold:
                candidates = [k for k in keys & record.limited_keys.keys() if party_counts[k] == 1]
                if not candidates or not isinstance(item.action, Compound):
                    return None
                limited_keys[party] = min(candidates)
        return limited_keys

    def _compute_fee(self, item: Transaction, action: Action) -> int | None:
        """Return `None` if the sender cannot or may not pay it."""
        state, asset = self._governance, get_fee_asset(action)
        if asset >= len(state.assets) or not state.is_admitted(item.sender, asset):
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
        is_funded = fee <= self._accounts.get_available_balance(item.sender, asset)
        return fee if is_funded and not (is_frozen or is_above_maximum) else None

    def execute_transaction(self, item: Transaction, context: BlockContext) -> list[Receipt]:
        """Return no receipt if the transaction is skipped."""
        entries, expiry_s = [item.id[:REPLAY_PREFIX_LENGTH]], item.valid_until_ms // 1000
        max_validity_ms, action = MAX_VALIDITY_MS, item.action
        if item.is_offline():
            max_validity_ms = MAX_OFFLINE_VALIDITY_MS
            expiry_s = _round_up(expiry_s, OFFLINE_BUCKET_S)
        bucket = self._replay_buckets.get(expiry_s, {})
        if (
            not 0 <= item.valid_until_ms - self._staking.timestamp_ms <= max_validity_ms
            or entries[0] in bucket
            or (limited_keys := self._authorize_parties(item)) is None
        ):
            return []
        if isinstance(action, Compound):
            is_due = action.previous is None or _compute_completion_entry(action.previous) in bucket
            allowances = Allowances(self._governance, limited_keys, self._staking.timestamp_ms)
            if allowances.has_expired_key() or any(
                owner in limited_keys and key and key.digest == _compute_changeover_digest(owner)
                for owner, key, _ in action.instructions
            ):
                return []
            execution = CompoundExecution(context, item, action, allowances)
            digests = self._list_revoking_digests(item, action)
            is_revoked = any(digest in context.keys for digest in digests)
            if is_revoked or not (is_due and execution.charge_fees()):
                return []
            receipts = execution.run_instructions()
            if action.is_offline and not execution.has_refusal:
                entries.append(_compute_completion_entry(item.id))
        else:
            if (fee := self._compute_fee(item, action)) is None:
                return []
            charge_fee(self._accounts, self._governance, item.sender, get_fee_asset(action), fee)
            sequence = self._accounts.take_sequence(item.sender)
            receipt = Receipt(item.id, item.sender, sequence, fee, 0, None, 0)
            receipts = [self._execute_once(item, action, context, receipt.with_detail(action))]
        self._replay_buckets.setdefault(expiry_s, {}).update(dict.fromkeys(entries))
        return receipts

    def _execute_once(
        self, item: Transaction, action: Action, context: BlockContext, receipt: Receipt
    ) -> Receipt:
        """Run `action` unless the transaction has a single-use salt that is used or forbidden."""
        now_s, salt_prefix = self._staking.timestamp_ms // 1000, None
        version = self._governance.protocol_version
        first_version = 3 if isinstance(action, StakingAction) else 2
        if version >= first_version and item.salt >> 48 == SINGLE_USE_SALT_MARKER:
            if context.keys.is_upgraded(item.sender):
                return receipt._replace(code=ResultCode.UPGRADE_REQUIRED)
            salt_hash = compute_hash(Domain.SINGLE_USE_SALT, item.sender + encode_u64(item.salt))
            salt_prefix = salt_hash[:REPLAY_PREFIX_LENGTH]
            if any(s >= now_s and salt_prefix in b for s, b in self._replay_buckets.items()):
                return receipt._replace(code=ResultCode.SALT_USED)
        if isinstance(action, Transfer):
            max_price = MAX_AMOUNT if item.max_fee is None else item.max_fee - receipt.fee
            code, price, sequence = execute_transfer(
                self._accounts, self._governance, action, (item.sender, item.sender), max_price
            )
            receipt = receipt._replace(fee=receipt.fee + price, incoming_sequence=sequence)
        elif isinstance(action, StakingAction):
            code = context.staking_executor.execute_action(item.sender, action)
        else:
            code = execute_request(self._staking, self._accounts, item.sender, action)
        if salt_prefix and code == ResultCode.SUCCESS:
            self._replay_buckets.setdefault(self._choose_salt_expiry(item), {})[salt_prefix] = None
        return receipt._replace(code=code)

    def _list_revoking_digests(self, item: Transaction, action: Compound) -> list[bytes]:
        """Return the digests of the keys whose use skips `item`."""
        digests = [] if action.unless_digest is None else [action.unless_digest]
        is_earlier_file = action.is_offline and item.salt >> 48 != CHANGEOVER_SALT_MARKER
        if is_earlier_file and self._governance.protocol_version >= 6:
            digests += map(_compute_changeover_digest, item.collect_parties())
        return digests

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
