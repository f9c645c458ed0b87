"""Validation and execution of a chain of blocks."""

from .accounts import Accounts
from .actions import STAKING_ASSET, build_transfer
from .blocks import Attestation, Block, Header, SignedStatement
from .compound import compute_receipt_id
from .compound_execution import BlockContext
from .election import list_contenders, run_election
from .encoding import ZERO, Domain, compute_hash, encode_list, encode_u64, require
from .execution import TransactionExecutor
from .genesis import Genesis, decode_allocations
from .governance_state import GovernanceState
from .holdings import Holdings
from .key_table import KeyTable
from .lag_rule import LagState
from .merkle import AppendOnlyTree
from .signatures import verify_statement
from .staking import StakingExecutor
from .staking_state import StakingState
from .statements import Proposal
from .transactions import Receipt, Transaction
from .validator_set import verify_quorum

MAX_NAMED_KEY_COUNT = 2176
REWARD_ADDRESS = ZERO
REWARD_LANE = 255


def _require_field(name: str, actual: bytes, expected: bytes) -> None:
    require(actual == expected, f"{name} is {actual.hex()}, expected {expected.hex()}")


class Ledger:
    """The state after `headers[-1]`. `sets[term]` is the set of each elected term."""

    def __init__(self, genesis: Genesis, allocations_file: bytes) -> None:
        self.genesis = genesis
        self.headers = [genesis.header]
        self.sets = [genesis.validator_set]
        self.accounts = Accounts()
        version, allocations = decode_allocations(genesis, allocations_file)
        self.governance = GovernanceState(genesis, version)
        self.staking = StakingState(genesis, self.governance)
        self.applied_operation_count = 0
        self._fee_pools = self.governance.fee_pools
        self._keys = KeyTable(self.governance)
        self._holdings = Holdings(self.accounts, self.governance)
        self._executor = TransactionExecutor(self.staking, self.accounts)
        self._history = AppendOnlyTree([compute_hash(Domain.HISTORY_LEAF, genesis.header.hash)])
        self._lag = LagState(0, is_active=version >= 2)
        for address, asset, amount in allocations:
            self.accounts.add_balance(address, asset, amount)
        self.verify_supply()

    def verify_supply(self) -> None:
        self._holdings.verify_coverage()
        stake = sum(candidate.get_total_stake() for candidate in self.staking.candidates.values())
        for index, asset in enumerate(self.governance.assets):
            total = self.accounts.sum_balances(index) + self._fee_pools[index]
            total += stake if index == STAKING_ASSET else 0
            require(total == asset.supply, f"asset {index} sums to {total}, not {asset.supply}")

    def encode_system_state(self) -> tuple[bytes, bytes]:
        """Return the summaries, and the `GovernanceState`, which is empty in version 1."""
        summary = (
            self.genesis.chain_id
            + encode_u64(len(self.accounts))
            + encode_list(map(encode_u64, self._fee_pools))
            + self.staking.encode_summary()
            + self._executor.encode_replay_buckets()
        )
        if self.governance.protocol_version == 1:
            return summary, b""
        summary += self._lag.encode() + self.governance.encode_summary()
        if self.governance.protocol_version >= 4:
            summary += self._keys.encode_summary() + self.staking.settings.encode()
            summary += self._holdings.encode_digest()
        return summary, self.governance.encode()

    def verify_state_root(self, child: Header) -> None:
        """Compare the current state with the `state_root` of the next header, `child`."""
        summary, governance = self.encode_system_state()
        system_hash = compute_hash(Domain.SYSTEM_STATE, summary)
        if self.governance.protocol_version >= 4:
            holdings_root = self._holdings.encode_digest()[8:]
            system_hash = compute_hash(Domain.HOLDINGS_SUMMARY, system_hash + holdings_root)
        if governance:
            system_hash = compute_hash(Domain.GOVERNED_SYSTEM_STATE, system_hash + governance)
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
        version = self.governance.protocol_version
        is_upgrade = (version, header.protocol_version) == (1, 2)
        require(
            is_upgrade or header.protocol_version == version,
            f"protocol_version is {header.protocol_version}, expected {version}",
        )
        require(header.height == parent.height + 1, f"height is {header.height}")
        require(header.slot > parent.slot, f"slot {header.slot} is not above {parent.slot}")
        require(header.source_height < header.height, "source is not an ancestor")
        _require_field("source", header.source_hash, self.headers[header.source_height].hash)
        _require_field("parent_hash", header.parent_hash, parent.hash)
        if header.extension_hash != self.governance.get_signal():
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

    def _record_signal(self, header: Header) -> None:
        vote_key = self.staking.validator_set.seats[header.proposer].vote_key
        self.governance.signalling_keys.discard(vote_key)
        if header.extension_hash != ZERO:
            self.governance.signalling_keys.add(vote_key)

    def execute_block(self, block: Block, transactions: list[Transaction]) -> list[Receipt]:
        """Execute the next block, and verify its header except for `state_root`."""
        header, parameters, staking = block.header, self.genesis.parameters, self.staking
        self._verify_header(header)
        self.governance.protocol_version = header.protocol_version
        if header.protocol_version >= 2:
            self._verify_version_2_rules(block)
            self._record_signal(header)
        min_version = max((item.min_version for item in transactions), default=1)
        require(
            min_version <= header.protocol_version, f"a transaction needs version {min_version}"
        )
        weight, limit = sum(map(Transaction.get_weight, transactions)), self.governance.block_limit
        require(weight <= limit, f"the weight {weight} exceeds the block limit of {limit}")
        timestamp_ms = parameters.get_timestamp_ms(header)
        self.governance.advance_caps(staking.timestamp_ms, timestamp_ms)
        staking.height, staking.timestamp_ms = header.height, timestamp_ms
        executor = StakingExecutor(self.genesis, staking, self.accounts)
        self.applied_operation_count += sum(map(executor.apply_operation, block.operations))
        self._keys.start_block(timestamp_ms)
        context = BlockContext(
            self.genesis.chain_id, self.accounts, staking, executor, self._keys, self._holdings
        )
        receipts = self._holdings.start_block(timestamp_ms)
        for item in transactions:
            receipts += self._executor.execute_transaction(item, context)

        staking.open_term.has_proposed[header.proposer] = True
        for attestation in block.attestations:
            self._record_attestation(attestation)
        if (header.height + 1) % parameters.epoch_length == 0:
            run_election(staking)
            self.sets.append(staking.elected_set)
        if header.height == parameters.get_last_height(staking.open_term.term):
            electable_keys = {candidate.vote_key for candidate in list_contenders(staking)}
            receipts += self._distribute_fees()
            self.governance.end_term(
                staking.open_term.term, staking.validator_set, staking.elected_set, electable_keys
            )
            staking.previous_set, staking.validator_set = staking.validator_set, staking.elected_set
            staking.open_next_term(header)
        receipts_root = AppendOnlyTree(map(Receipt.compute_leaf, receipts)).compute_root()
        _require_field("receipts_root", header.receipts_root, receipts_root)
        self._executor.remove_expired_buckets()
        self.headers.append(header)
        self._history.append_leaf(compute_hash(Domain.HISTORY_LEAF, header.hash))
        return receipts

    def _record_attestation(self, attestation: Attestation) -> None:
        staking, open_term, vote = self.staking, self.staking.open_term, attestation.vote
        while staking.confirmed_term < min(vote.term, open_term.term):
            staking.terms[staking.confirmed_term].end_final_time_ms = staking.timestamp_ms
            staking.confirmed_term += 1
        sets = {open_term.term: staking.validator_set, open_term.term - 1: staking.previous_set}
        if (signing_set := sets.get(vote.term)) is not None:
            for vote_key in signing_set.get_signers(attestation.signature):
                staking.mark_as_running(vote_key)
        if vote.term == open_term.term and vote.target.height > open_term.counted_height:
            open_term.counted_height = vote.target.height
            signers = set(staking.validator_set.get_signers(attestation.signature))
            for index, seat in enumerate(staking.validator_set.seats):
                open_term.attestation_counts[index] += seat.vote_key in signers

    def _distribute_fees(self) -> list[Receipt]:
        """Return the receipts of the rewards, which exist from protocol version 4."""
        counts, term = self.staking.open_term.attestation_counts, self.staking.open_term.term
        if not any(counts):
            return []
        base_id = compute_hash(Domain.REWARD_ID, self.genesis.chain_id + encode_u64(term))
        receipts: list[Receipt] = []
        for asset, pool in enumerate(list(self._fee_pools)):
            for seat, count in zip(self.staking.validator_set.seats, counts, strict=True):
                share = pool * count // sum(counts)
                owner = self.staking.vote_keys[seat.vote_key].owner
                self._fee_pools[asset] -= share
                if share and self.governance.protocol_version >= 4:
                    receipt_id = compute_receipt_id(base_id, len(receipts))
                    receipts.append(self._pay_reward(receipt_id, owner, asset, share))
                else:
                    self.accounts.add_balance(owner, asset, share)
        return receipts

    def _pay_reward(self, receipt_id: bytes, owner: bytes, asset: int, amount: int) -> Receipt:
        transfer = build_transfer(owner, REWARD_LANE, asset, amount)
        incoming = self.accounts.receive_payment(owner, REWARD_LANE, asset, amount)
        outgoing = self.accounts.take_sequence(REWARD_ADDRESS)
        return Receipt(receipt_id, REWARD_ADDRESS, outgoing, 0, 0, transfer, incoming)
