"""The roles, assets and account controls, which protocol version 2 lets a chain change."""

from dataclasses import dataclass, field

from .encoding import (
    Domain,
    compute_hash,
    encode_list,
    encode_option,
    encode_u16,
    encode_u32,
    encode_u64,
)
from .genesis import Genesis
from .limited_keys import LimitedKey
from .merkle import SparseTree
from .validator_set import ValidatorSet

MAX_AMOUNT = 2**64 - 1
ACCOUNT_PRICE_FACTOR = 10
CONTROLS_TABLE = 5
FEE_RISE_DELAY_MS = 600_000
MAX_COUNTED_INTERVAL_MS = 60_000


@dataclass
class AccountControls:
    """`signer_keys` is empty until the account sets its signers."""

    threshold: int = 1
    signer_keys: tuple[bytes, ...] = ()
    frozen_assets: set[int] = field(default_factory=set)
    is_removed: bool = False
    limited_keys: dict[bytes, LimitedKey] = field(default_factory=dict)

    def encode_value(self) -> bytes:
        signers = self.threshold.to_bytes() + encode_list(self.signer_keys)
        keys = [address + key.encode() for address, key in sorted(self.limited_keys.items())]
        return (
            encode_option(signers if self.signer_keys else None)
            + encode_list(map(encode_u16, sorted(self.frozen_assets)))
            + (self.is_removed + 2 * bool(keys)).to_bytes()
            + (encode_list(keys) if keys else b"")
        )


_NO_CONTROLS = AccountControls()


class GovernanceState:
    """While `protocol_version` is 1, it keeps the values of the genesis document."""

    def __init__(self, genesis: Genesis, protocol_version: int) -> None:
        self.protocol_version = protocol_version
        # The version and its term.
        self.schedule: tuple[int, int] | None = None
        self.authority = genesis.authority
        self.block_limit = genesis.parameters.max_block_transaction_count
        self.assets = list(genesis.assets)
        factor = ACCOUNT_PRICE_FACTOR if protocol_version >= 2 else 0
        self.account_prices = [min(factor * asset.fee, MAX_AMOUNT) for asset in self.assets]
        self.fee_pools = [0] * len(self.assets)
        # By asset, the highest fee and account price that are charged, and until when.
        self._fee_caps: dict[int, tuple[int, int, int]] = {}
        self.signalling_keys: set[bytes] = set()
        self.restricted_assets: set[int] = set()
        self.admissions: set[tuple[int, bytes]] = set()
        self.controls: dict[bytes, AccountControls] = {}
        self._tree = SparseTree()

    def get_charged_fees(self, asset: int) -> tuple[int, int]:
        """Return the fee and the account price that transactions pay."""
        max_fee, max_price, _ = self._fee_caps.get(asset, (MAX_AMOUNT, MAX_AMOUNT, 0))
        return min(self.assets[asset].fee, max_fee), min(self.account_prices[asset], max_price)

    def set_fees(self, asset: int, fees: tuple[int, int], timestamp_ms: int) -> None:
        if self.protocol_version >= 3:
            end_ms = min(timestamp_ms + FEE_RISE_DELAY_MS, MAX_AMOUNT)
            self._fee_caps[asset] = (*self.get_charged_fees(asset), end_ms)
        fee, self.account_prices[asset] = fees
        self.assets[asset] = self.assets[asset]._replace(fee=fee)

    def advance_caps(self, parent_timestamp_ms: int, timestamp_ms: int) -> None:
        """Extend the caps by the length of a stall, and remove the expired ones."""
        stall_ms = max(0, timestamp_ms - parent_timestamp_ms - MAX_COUNTED_INTERVAL_MS)
        self._fee_caps = {
            asset: (fee, price, min(end_ms + stall_ms, MAX_AMOUNT))
            for asset, (fee, price, end_ms) in self._fee_caps.items()
            if timestamp_ms <= end_ms + stall_ms
        }

    def is_admitted(self, address: bytes, asset: int) -> bool:
        return (
            asset not in self.restricted_assets
            or (asset, address) in self.admissions
            or self.assets[asset].issuer == address
        )

    def get_controls(self, address: bytes) -> AccountControls:
        return self.controls.get(address, _NO_CONTROLS)

    def open_controls(self, address: bytes) -> AccountControls:
        """Return the record of `address` for modification, and create it if it is absent."""
        return self.controls.setdefault(address, AccountControls())

    def get_signal(self) -> bytes | None:
        """Return the `extension_hash` with which a proposer supports the scheduled version."""
        if self.schedule is None:
            return None
        return compute_hash(Domain.VERSION_SIGNAL, encode_u16(self.schedule[0]))

    def end_term(
        self,
        term: int,
        ending_set: ValidatorSet,
        next_set: ValidatorSet,
        electable_keys: set[bytes],
    ) -> None:
        if self.schedule is None:
            return
        version, first_term = self.schedule
        counted_sets, retained_keys = [ending_set], next_set.vote_keys
        if self.protocol_version >= 4:
            counted_sets, retained_keys = [ending_set, next_set], retained_keys | electable_keys
        has_signals = all(counted.has_quorum(self.signalling_keys) for counted in counted_sets)
        if first_term <= term + 1 and has_signals:
            self.protocol_version, self.schedule, self.signalling_keys = version, None, set()
        self.signalling_keys &= retained_keys

    def encode_summary(self) -> bytes:
        """Return the fields of `Version2Summary` after `lag_state`, and any fee caps."""
        leaves = {
            compute_hash(Domain.ACCOUNT_PATH, address): compute_hash(
                Domain.RECORD_LEAF, CONTROLS_TABLE.to_bytes() + address + record.encode_value()
            )
            for address, record in self.controls.items()
        }
        digest = encode_u64(len(leaves)) + self._tree.update_leaves(leaves)
        caps = [
            encode_u16(asset) + b"".join(map(encode_u64, cap))
            for asset, cap in sorted(self._fee_caps.items())
        ]
        summary = digest + encode_list(sorted(self.signalling_keys))
        return summary + encode_list(caps) if caps or self.protocol_version >= 4 else summary

    def encode(self) -> bytes:
        schedule = self.schedule
        return (
            encode_u16(self.protocol_version)
            + encode_option(
                None if schedule is None else encode_u16(schedule[0]) + encode_u64(schedule[1])
            )
            + self.authority
            + encode_u32(self.block_limit)
            + encode_list(
                encode_u32(len(code))
                + code
                + decimals.to_bytes()
                + encode_u64(supply)
                + encode_u64(fee)
                + issuer
                for code, decimals, supply, fee, issuer in self.assets
            )
            + encode_list(map(encode_u64, self.account_prices))
        )
