"""Validation and execution of a chain of blocks."""

from .accounts import Accounts
from .blocks import MAX_PROTOCOL_VERSION, Attestation, Block, Header, SignedStatement
from .election import run_election
from .encoding import ZERO, Domain, compute_hash, encode_list, encode_u64, require
from .genesis import Genesis, decode_allocations
from .lag_rule import LagState
from .merkle import AppendOnlyTree
from .signatures import has_small_order, verify_statement
from .staking import StakingExecutor
from .staking_state import STAKING_ASSET, StakingState
from .statements import Proposal
from .transactions import Receipt, ResultCode, Transaction, Transfer
from .validator_set import verify_quorum

MAX_VALIDITY_MS = 300_000
REPLAY_PREFIX_LENGTH = 16
MAX_NAMED_KEY_COUNT = 2176
SINGLE_USE_SALT_MARKER = 0x4F4E
SINGLE_USE_PERIOD_S = 900
SINGLE_USE_BUCKET_S = 300


def _require_field(name: str, actual: bytes, expected: bytes) -> None:
    require(actual == expected, f"{name} is {actual.hex()}, expected {expected.hex()}")


class Ledger:
    """The state after `headers[-1]`. `sets[term]` is the set of each elected term."""

    def __init__(self, genesis: Genesis, allocations_file: bytes) -> None:
        self.genesis = genesis
        self.headers = [genesis.header]
        self.sets = [genesis.validator_set]
        self.accounts = Accounts()
        self.staking = StakingState(genesis)
        self.applied_operation_count = 0
        self._fee_pools = [0] * len(genesis.assets)
        # Each bucket is an insertion-ordered set of ID prefixes.
        self._replay_buckets: dict[int, dict[bytes, None]] = {}
        self._history = AppendOnlyTree([compute_hash(Domain.HISTORY_LEAF, genesis.header.hash)])
        version, allocations = decode_allocations(genesis, allocations_file)
        self.staking.protocol_version = version
        self._lag = LagState(0, is_active=version >= 2)
        for address, asset, amount in allocations:
            self.accounts.add_balance(address, asset, amount)
        self.verify_supply()

    def verify_supply(self) -> None:
        stake = sum(candidate.get_total_stake() for candidate in self.staking.candidates.values())
        for index, asset in enumerate(self.genesis.assets):
            total = self.accounts.sum_balances(index) + self._fee_pools[index]
            total += stake if index == STAKING_ASSET else 0
            require(total == asset.supply, f"asset {index} sums to {total}, not {asset.supply}")

    def encode_system_summary(self) -> bytes:
        return (
            self.genesis.chain_id
            + encode_u64(len(self.accounts))
            + encode_list(map(encode_u64, self._fee_pools))
            + self.staking.encode_summary()
            + encode_list(
                encode_u64(second)
                + encode_u64(len(prefixes))
                + compute_hash(Domain.REPLAY_BUCKET, b"".join(prefixes))
                for second, prefixes in sorted(self._replay_buckets.items())
            )
            + (self._lag.encode() if self.staking.protocol_version >= 2 else b"")
        )

    def verify_state_root(self, child: Header) -> None:
        """Compare the current state with the `state_root` of the next header, `child`."""
        system_hash = compute_hash(Domain.SYSTEM_STATE, self.encode_system_summary())
        root = compute_hash(Domain.STATE_ROOT, self.accounts.compute_root() + system_hash)
        _require_field("state_root", child.state_root, root)

    def verify_signatures(self, block: Block) -> list[SignedStatement]:
        """Verify and return the signed statements of the next block, except those in evidence."""
        chain_id, header, seats = (
            self.genesis.chain_id,
            block.header,
            self.staking.validator_set.seats,
        )
        require(header.proposer < len(seats), f"proposer {header.proposer} is not a seat")
        statements = []
        if header.protocol_version == 1:
            proposer = (seats[header.proposer].vote_key,)
            proposal = Proposal(header.slot, header.hash)
            statements.append(SignedStatement(proposal, proposer, block.proposer_signature))
        else:
            require(not any(block.proposer_signature), "proposer_signature is not zero")
        evidence: list[SignedStatement] = []
        for operation in block.operations:
            if operation.is_evidence:
                offenders = operation.get_offenders(header.protocol_version)
                require(bool(offenders), "the evidence has no offender")
            (evidence if operation.is_evidence else statements).extend(operation.signed_statements)
        for statement, signers, signature in statements + evidence:
            is_valid = verify_statement(chain_id, statement.encode(), signers, [signature])
            require(is_valid, f"the signature of {statement} is invalid")
        for vote, quorum in block.attestations:
            require(vote.term < len(self.sets), f"attestation term {vote.term} is not elected")
            signers = verify_quorum(chain_id, self.sets[vote.term], vote.encode(), quorum)
            statements.append(SignedStatement(vote, signers, quorum.aggregate))
        return statements

    def _verify_header(self, header: Header) -> None:
        parent = self.headers[-1]
        require(
            self.staking.protocol_version <= header.protocol_version <= MAX_PROTOCOL_VERSION,
            f"protocol_version {header.protocol_version} follows {self.staking.protocol_version}",
        )
        require(header.height == parent.height + 1, f"height is {header.height}")
        require(header.slot > parent.slot, f"slot {header.slot} is not above {parent.slot}")
        require(header.source_height < header.height, "source is not an ancestor")
        _require_field("source", header.source_hash, self.headers[header.source_height].hash)
        _require_field("parent_hash", header.parent_hash, parent.hash)
        _require_field("extension_hash", header.extension_hash, ZERO)
        _require_field("history_root", header.history_root, self._history.compute_root())
        _require_field("elected_set_hash", header.elected_set_hash, self.staking.elected_set.hash)
        _require_field(
            "validator_set_hash", header.validator_set_hash, self.staking.validator_set.hash
        )

    def _verify_version_2_rules(self, block: Block) -> None:
        header = block.header
        require(header.source_height == header.height - 1, "source is not the parent")
        keys = [key for o in block.operations for s in o.signed_statements for key in s.signers]
        require(len(keys) <= MAX_NAMED_KEY_COUNT, f"the operations name {len(keys)} keys")
        require(set(keys) <= self.staking.vote_keys.keys(), "an operation names an unknown key")
        for vote, _ in block.attestations:
            is_lower = vote.source.height < header.height
            is_ancestor = is_lower and self.headers[vote.source.height].id == vote.source
            require(is_ancestor, f"the attestation's source, {vote.source}, is not an ancestor")
        self._lag.apply_block(block, self.staking.open_term, self.genesis.parameters)

    def execute_block(self, block: Block, transactions: list[Transaction]) -> list[Receipt]:
        """Execute the next block, and verify its header except for `state_root`."""
        header, parameters, staking = block.header, self.genesis.parameters, self.staking
        self._verify_header(header)
        staking.protocol_version = header.protocol_version
        if header.protocol_version >= 2:
            self._verify_version_2_rules(block)
        require(
            len(transactions) <= parameters.max_block_transaction_count,
            f"{len(transactions)} transactions exceed max_block_transaction_count",
        )
        staking.timestamp_ms = parameters.get_timestamp_ms(header)
        executor = StakingExecutor(self.genesis, staking, self.accounts)
        self.applied_operation_count += sum(map(executor.apply_operation, block.operations))
        results = (self._execute_transaction(item, executor) for item in transactions)
        receipts = [receipt for receipt in results if receipt is not None]
        receipts_root = AppendOnlyTree(map(Receipt.compute_leaf, receipts)).compute_root()
        _require_field("receipts_root", header.receipts_root, receipts_root)

        staking.open_term.has_proposed[header.proposer] = True
        for attestation in block.attestations:
            self._record_attestation(attestation)
        if (header.height + 1) % parameters.epoch_length == 0:
            run_election(staking)
            self.sets.append(staking.elected_set)
        if header.height == parameters.get_last_height(staking.open_term.term):
            self._distribute_fees()
            staking.previous_set, staking.validator_set = staking.validator_set, staking.elected_set
            staking.open_next_term(header)
        for second in [s for s in self._replay_buckets if s < staking.timestamp_ms // 1000]:
            del self._replay_buckets[second]
        self.headers.append(header)
        self._history.append_leaf(compute_hash(Domain.HISTORY_LEAF, header.hash))
        return receipts

    def _execute_transaction(
        self, transaction: Transaction, executor: StakingExecutor
    ) -> Receipt | None:
        transaction_id, sender, _, valid_until_ms, action, _ = transaction
        asset = action.asset if isinstance(action, Transfer) else STAKING_ASSET
        prefix, expiry_second = transaction_id[:REPLAY_PREFIX_LENGTH], valid_until_ms // 1000
        if (
            not 0 <= valid_until_ms - self.staking.timestamp_ms <= MAX_VALIDITY_MS
            or prefix in self._replay_buckets.get(expiry_second, ())
            or asset >= len(self._fee_pools)
            or (
                self.staking.protocol_version >= 2
                and any(map(has_small_order, transaction.list_ed25519_keys()))
            )
        ):
            return None
        fee = self.genesis.assets[asset].fee
        balance = self.accounts.get_balance(sender, asset) - fee
        if balance < 0:
            return None
        self._fee_pools[asset] += fee
        account = self.accounts.open_account(sender)
        account.balances[asset] = balance
        account.outgoing_sequence += 1
        sequence = account.outgoing_sequence
        if isinstance(action, Transfer):
            transfer, (code, incoming) = action, self._execute_transfer(transaction, action)
        else:
            transfer, code, incoming = None, executor.execute_action(sender, action), 0
        self._replay_buckets.setdefault(expiry_second, {})[prefix] = None
        return Receipt(transaction_id, sender, sequence, fee, code, transfer, incoming)

    def _execute_transfer(self, item: Transaction, transfer: Transfer) -> tuple[ResultCode, int]:
        """Return the result and the `incoming_sequence`."""
        now_s, salt_prefix = self.staking.timestamp_ms // 1000, None
        if self.staking.protocol_version >= 2 and item.salt >> 48 == SINGLE_USE_SALT_MARKER:
            salt_hash = compute_hash(Domain.SINGLE_USE_SALT, item.sender + encode_u64(item.salt))
            salt_prefix = salt_hash[:REPLAY_PREFIX_LENGTH]
            if any(s >= now_s and salt_prefix in b for s, b in self._replay_buckets.items()):
                return ResultCode.SALT_USED, 0
        if not transfer.amount:
            return ResultCode.ZERO_AMOUNT, 0
        if transfer.amount > self.accounts.get_balance(item.sender, transfer.asset):
            return ResultCode.INSUFFICIENT_FUNDS, 0
        if salt_prefix:
            expiry_s = now_s + SINGLE_USE_PERIOD_S
            expiry_s += -expiry_s % SINGLE_USE_BUCKET_S
            self._replay_buckets.setdefault(expiry_s, {})[salt_prefix] = None
        self.accounts.add_balance(item.sender, transfer.asset, -transfer.amount)
        self.accounts.add_balance(transfer.recipient, transfer.asset, transfer.amount)
        sequences = self.accounts.open_account(transfer.recipient).incoming_sequences
        sequences[transfer.lane] = sequences.get(transfer.lane, 0) + 1
        return ResultCode.SUCCESS, sequences[transfer.lane]

    def _record_attestation(self, attestation: Attestation) -> None:
        staking, open_term, vote = self.staking, self.staking.open_term, attestation.vote
        while staking.confirmed_term < min(vote.term, open_term.term):
            staking.terms[staking.confirmed_term].end_final_time_ms = staking.timestamp_ms
            staking.confirmed_term += 1
        if vote.term == open_term.term and vote.target.height > open_term.counted_height:
            open_term.counted_height = vote.target.height
            signers = set(staking.validator_set.get_signers(attestation.signature))
            for index, seat in enumerate(staking.validator_set.seats):
                open_term.attestation_counts[index] += seat.vote_key in signers

    def _distribute_fees(self) -> None:
        counts = self.staking.open_term.attestation_counts
        if not any(counts):
            return
        for asset, pool in enumerate(list(self._fee_pools)):
            for seat, count in zip(self.staking.validator_set.seats, counts, strict=True):
                share = pool * count // sum(counts)
                self.accounts.add_balance(self.staking.vote_keys[seat.vote_key].owner, asset, share)
                self._fee_pools[asset] -= share
