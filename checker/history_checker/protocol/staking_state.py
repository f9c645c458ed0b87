"""The staking tables, their predicates and their digest."""

from dataclasses import dataclass, field

from .blocks import Header
from .encoding import (
    Domain,
    compute_hash,
    encode_list,
    encode_option,
    encode_optional_u64,
    encode_u32,
    encode_u64,
)
from .genesis import Genesis
from .governance_state import GovernanceState
from .merkle import SparseTree
from .settings import ElectionLimits, Settings
from .statements import Checkpoint
from .validator_set import ValidatorSet

TABLE_COUNT = 5
HEARTBEAT_WINDOW_LENGTH = 32


@dataclass
class Unbonding:
    stake: int
    last_term: int


@dataclass
class Candidate:
    """`vote_key` and the encoded `endpoint` are empty until the candidate registers a node."""

    owner: bytes
    vote_key: bytes = b""
    endpoint: bytes = b""
    stake: int = 0
    is_jailed: bool = False
    unbonding: list[Unbonding] = field(default_factory=list)

    def get_total_stake(self) -> int:
        return self.stake + sum(entry.stake for entry in self.unbonding)

    def encode_value(self) -> bytes:
        return (
            encode_option(self.vote_key + self.endpoint or None)
            + encode_u64(self.stake)
            + self.is_jailed.to_bytes()
            + encode_list(encode_u64(e.stake) + encode_u64(e.last_term) for e in self.unbonding)
        )


@dataclass
class VoteKeyRecord:
    owner: bytes
    last_seated_term: int | None = None
    last_ready_term: int | None = None
    fence_term: int = 0
    fence_count: int = 0
    is_slashed: bool = False
    # Like `fence_count`, it refers to `fence_term`.
    is_running: bool = False

    def enter_term(self, term: int) -> None:
        if self.fence_term != term:
            self.fence_term, self.fence_count, self.is_running = term, 0, False

    def encode_value(self) -> bytes:
        return (
            self.owner
            + encode_optional_u64(self.last_seated_term)
            + encode_optional_u64(self.last_ready_term)
            + encode_u64(self.fence_term)
            + bytes([self.fence_count + 128 * self.is_running, self.is_slashed])
        )


@dataclass
class TermRecord:
    checkpoint: Checkpoint
    end_final_time_ms: int | None = None

    def encode_value(self) -> bytes:
        return self.checkpoint.encode_fields() + encode_optional_u64(self.end_final_time_ms)


@dataclass
class OpenTerm:
    term: int
    root: Header
    counted_height: int
    attestation_counts: list[int]
    has_proposed: list[bool]

    def encode(self) -> bytes:
        return (
            encode_u64(self.term)
            + self.root.encoding
            + encode_u64(self.counted_height)
            + encode_list(map(encode_u32, self.attestation_counts))
            + encode_list(flag.to_bytes() for flag in self.has_proposed)
        )


class StakingState:
    """`height` and `timestamp_ms` are those of the block in execution."""

    def __init__(self, genesis: Genesis, governance: GovernanceState) -> None:
        self.parameters = parameters = genesis.parameters
        limits = (parameters.seat_count, parameters.max_swap_count, parameters.minimum_stake)
        self.settings = Settings(ElectionLimits(*limits))
        self.height = self.timestamp_ms = 0
        self.governance = governance
        self.candidates: dict[bytes, Candidate] = {}
        self.vote_keys: dict[bytes, VoteKeyRecord] = {}
        self.network_key_owners: dict[bytes, bytes] = {}
        self.terms: list[TermRecord] = []
        self.fence_nonces: set[bytes] = set()
        self.previous_set: ValidatorSet | None = None
        self.validator_set = self.elected_set = genesis.validator_set
        self.elected_term = self.confirmed_term = 0
        self._trees = [SparseTree() for _ in range(TABLE_COUNT)]
        for owner, stake, vote_key, endpoint in genesis.validators:
            is_seated = vote_key in self.validator_set.vote_keys
            self.candidates[owner] = Candidate(owner, vote_key, endpoint.encoding, stake)
            self.vote_keys[vote_key] = VoteKeyRecord(owner, 0 if is_seated else None)
            self.network_key_owners[endpoint.network_key] = owner
        self.open_next_term(genesis.header)

    def open_next_term(self, root: Header) -> None:
        term, seat_count = len(self.terms), len(self.validator_set.seats)
        self.open_term = OpenTerm(term, root, root.height, [0] * seat_count, [False] * seat_count)
        self.terms.append(TermRecord(root.get_checkpoint(term)))

    def get_candidate(self, vote_key: bytes) -> Candidate:
        return self.candidates[self.vote_keys[vote_key].owner]

    def is_ready(self, vote_key: bytes) -> bool:
        return self.vote_keys[vote_key].last_ready_term == self.open_term.term

    def is_running(self, vote_key: bytes) -> bool:
        record = self.vote_keys[vote_key]
        return record.is_running and record.fence_term == self.open_term.term

    def is_available(self, vote_key: bytes) -> bool:
        is_running = self.governance.protocol_version < 5 or self.is_running(vote_key)
        return self.is_ready(vote_key) and is_running

    def mark_as_running(self, vote_key: bytes) -> bool:
        """Return whether that has an effect."""
        distance = (self.open_term.term + 1) * self.parameters.epoch_length - self.height
        is_in_window = 0 < distance <= HEARTBEAT_WINDOW_LENGTH
        if self.governance.protocol_version < 5 or not is_in_window or self.is_running(vote_key):
            return False
        self.vote_keys[vote_key].enter_term(self.open_term.term)
        self.vote_keys[vote_key].is_running = True
        return True

    def is_released(self, term: int) -> bool:
        end_ms = self.terms[term].end_final_time_ms if term < len(self.terms) else None
        return (
            end_ms is not None and end_ms + self.parameters.unbonding_period_ms <= self.timestamp_ms
        )

    def is_slashable(self, vote_key: bytes) -> bool:
        record = self.vote_keys[vote_key]
        return not record.is_slashed and (
            self.get_candidate(vote_key).vote_key == vote_key
            or (
                record.last_seated_term is not None
                and not self.is_released(record.last_seated_term)
            )
        )

    def is_active(self, vote_key: bytes) -> bool:
        return self.is_slashable(vote_key) and self.get_candidate(vote_key).get_total_stake() > 0

    def _encode_table_digest(self, table: int, values: dict[bytes, bytes]) -> bytes:
        prefix = table.to_bytes()
        leaves = {
            compute_hash(Domain.RECORD_PATH, prefix + key): compute_hash(
                Domain.RECORD_LEAF, prefix + key + value
            )
            for key, value in values.items()
        }
        return encode_u64(len(values)) + self._trees[table].update_leaves(leaves)

    def encode_summary(self) -> bytes:
        tables = [
            {owner: candidate.encode_value() for owner, candidate in self.candidates.items()},
            {key: record.encode_value() for key, record in self.vote_keys.items()},
            self.network_key_owners,
            {encode_u64(term): record.encode_value() for term, record in enumerate(self.terms)},
            dict.fromkeys(self.fence_nonces, b""),
        ]
        return (
            self.open_term.encode()
            + encode_u64(self.elected_term)
            + encode_u64(self.confirmed_term)
            + encode_option(None if self.previous_set is None else self.previous_set.hash)
            + self.validator_set.hash
            + self.elected_set.hash
            + b"".join(self._encode_table_digest(*table) for table in enumerate(tables))
        )
