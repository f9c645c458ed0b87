"""Validation and execution of a chain of blocks."""

from .accounts import Accounts
from .blocks import PROTOCOL_VERSION, Attestation, Block, Header, SignedStatement
from .election import run_election
from .encoding import ZERO, Domain, compute_hash, encode_list, encode_u64, require
from .genesis import Genesis, decode_allocations
from .merkle import AppendOnlyTree
from .signatures import verify_statement
from .staking import StakingExecutor
from .staking_state import STAKING_ASSET, StakingState
from .statements import Proposal
from .transactions import Receipt, ResultCode, Transaction, Transfer
from .validator_set import verify_quorum

MAX_VALIDITY_MS = 300_000
REPLAY_PREFIX_LENGTH = 16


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
        for address, asset, amount in decode_allocations(genesis, allocations_file):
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
        proposer = (seats[header.proposer].vote_key,)
        proposal = Proposal(header.slot, header.hash)
        statements = [SignedStatement(proposal, proposer, block.proposer_signature)]
        evidence: list[SignedStatement] = []
        for operation in block.operations:
            if operation.is_evidence:
                require(bool(operation.get_offenders()), "the evidence has no offender")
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
        require(header.protocol_version == PROTOCOL_VERSION, "protocol_version is not 1")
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

    def execute_block(self, block: Block, transactions: list[Transaction]) -> list[Receipt]:
        """Execute the next block, and verify its header except for `state_root`."""
        header, parameters, staking = block.header, self.genesis.parameters, self.staking
        self._verify_header(header)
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
        transaction_id, sender, valid_until_ms, action, _ = transaction
        asset = action.asset if isinstance(action, Transfer) else STAKING_ASSET
        prefix, expiry_second = transaction_id[:REPLAY_PREFIX_LENGTH], valid_until_ms // 1000
        if (
            not 0 <= valid_until_ms - self.staking.timestamp_ms <= MAX_VALIDITY_MS
            or prefix in self._replay_buckets.get(expiry_second, ())
            or asset >= len(self._fee_pools)
        ):
            return None
        fee = self.genesis.assets[asset].fee
        balance = self.accounts.get_balance(sender, asset) - fee
        if balance < 0:
            return None
        self._replay_buckets.setdefault(expiry_second, {})[prefix] = None
        self._fee_pools[asset] += fee
        account = self.accounts.open_account(sender)
        account.balances[asset] = balance
        account.outgoing_sequence += 1
        sequence = account.outgoing_sequence
        if not isinstance(action, Transfer):
            code = executor.execute_action(sender, action)
            return Receipt(transaction_id, sender, sequence, fee, code, None, 0)
        if not 0 < action.amount <= balance:
            code = ResultCode.INSUFFICIENT_FUNDS if action.amount else ResultCode.ZERO_AMOUNT
            return Receipt(transaction_id, sender, sequence, fee, code, action, 0)
        account.balances[asset] -= action.amount
        recipient = self.accounts.open_account(action.recipient)
        recipient.balances[asset] = recipient.balances.get(asset, 0) + action.amount
        incoming = recipient.incoming_sequences.get(action.lane, 0) + 1
        recipient.incoming_sequences[action.lane] = incoming
        return Receipt(transaction_id, sender, sequence, fee, ResultCode.SUCCESS, action, incoming)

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
