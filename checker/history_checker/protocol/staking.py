"""Staking actions and operations."""

from collections import Counter

from .accounts import Accounts
from .actions import STAKING_ASSET, StakingAction, StakingKind
from .blocks import Operation
from .genesis import Genesis
from .signatures import verify_possession
from .staking_state import Candidate, StakingState, Unbonding, VoteKeyRecord
from .statements import FENCE_NONCE_TAG, Checkpoint, Statement
from .transactions import ResultCode

HEARTBEAT_PREFIX = b"heartbeat for this term:"
MAX_ACTION_COUNT_PER_BLOCK = 4
MAX_FENCE_COUNT_PER_TERM = 4
MAX_UNBONDING_ENTRY_COUNT = 16
SLASH_DIVISOR = 10


def _get_penalty(stake: int) -> int:
    return -(-stake // SLASH_DIVISOR)


class StakingExecutor:
    """Executes the staking actions and the operations of one block."""

    def __init__(self, genesis: Genesis, state: StakingState, accounts: Accounts) -> None:
        self._genesis = genesis
        self._state = state
        self._accounts = accounts
        self._action_counts: Counter[bytes] = Counter()

    def execute_action(self, sender: bytes, action: StakingAction) -> ResultCode:
        if action.kind == StakingKind.ADMIT:
            return self._admit_owner(sender, action.owner)
        candidate = self._state.candidates.get(sender)
        if candidate is None:
            return ResultCode.NOT_ADMITTED
        self._action_counts[sender] += 1
        if self._action_counts[sender] > MAX_ACTION_COUNT_PER_BLOCK:
            return ResultCode.TOO_MANY_ACTIONS
        if action.kind == StakingKind.REGISTER and candidate.vote_key:
            return ResultCode.ALREADY_REGISTERED
        if action.kind != StakingKind.REGISTER and not candidate.vote_key:
            return ResultCode.NOT_REGISTERED
        match action.kind:
            case StakingKind.BOND:
                return self._bond_stake(candidate, action.amount)
            case StakingKind.UNBOND:
                return self._unbond_stake(candidate, action.amount)
            case StakingKind.WITHDRAW:
                return self._withdraw_stake(candidate)
            case StakingKind.UNJAIL:
                return self._unjail_candidate(candidate)
        return self._update_node(candidate, action)

    def _admit_owner(self, sender: bytes, owner: bytes) -> ResultCode:
        governance = self._state.governance
        if sender != governance.authority:
            return ResultCode.NOT_AUTHORITY
        if governance.get_controls(owner).is_removed:
            governance.open_controls(owner).is_removed = False
            return ResultCode.SUCCESS
        if owner in self._state.candidates:
            return ResultCode.ALREADY_ADMITTED
        self._state.candidates[owner] = Candidate(owner)
        return ResultCode.SUCCESS

    def _update_node(self, candidate: Candidate, action: StakingAction) -> ResultCode:
        state, owner, key, endpoint = self._state, candidate.owner, action.key, action.endpoint
        if endpoint and state.network_key_owners.get(endpoint.network_key, owner) != owner:
            return ResultCode.NETWORK_KEY_USED
        if key:
            if key.vote_key in state.vote_keys:
                return ResultCode.VOTE_KEY_USED
            if not verify_possession(self._genesis.chain_id, owner, *key):
                return ResultCode.INVALID_POSSESSION_PROOF
            candidate.vote_key = key.vote_key
            state.vote_keys[key.vote_key] = VoteKeyRecord(owner)
        if endpoint:
            candidate.endpoint = endpoint.encoding
            state.network_key_owners[endpoint.network_key] = owner
        return ResultCode.SUCCESS

    def _bond_stake(self, candidate: Candidate, amount: int) -> ResultCode:
        if amount == 0:
            return ResultCode.ZERO_AMOUNT
        if self._accounts.get_available_balance(candidate.owner, STAKING_ASSET) < amount:
            return ResultCode.INSUFFICIENT_FUNDS
        self._accounts.add_balance(candidate.owner, STAKING_ASSET, -amount)
        candidate.stake += amount
        return ResultCode.SUCCESS

    def _unbond_stake(self, candidate: Candidate, amount: int) -> ResultCode:
        if amount == 0:
            return ResultCode.ZERO_AMOUNT
        if candidate.stake < amount:
            return ResultCode.INSUFFICIENT_STAKE
        candidate.stake -= amount
        entries, term = candidate.unbonding, self._state.elected_term
        if entries and (entries[-1].last_term == term or len(entries) == MAX_UNBONDING_ENTRY_COUNT):
            amount += entries.pop().stake
        entries.append(Unbonding(amount, term))
        return ResultCode.SUCCESS

    def _withdraw_stake(self, candidate: Candidate) -> ResultCode:
        released = [e for e in candidate.unbonding if self._state.is_released(e.last_term)]
        if not released:
            return ResultCode.NOTHING_TO_WITHDRAW
        candidate.unbonding = [entry for entry in candidate.unbonding if entry not in released]
        self._accounts.add_balance(candidate.owner, STAKING_ASSET, sum(e.stake for e in released))
        return ResultCode.SUCCESS

    def _unjail_candidate(self, candidate: Candidate) -> ResultCode:
        if not candidate.is_jailed:
            return ResultCode.NOT_JAILED
        if self._state.vote_keys[candidate.vote_key].is_slashed:
            return ResultCode.VOTE_KEY_SLASHED
        candidate.is_jailed = False
        return ResultCode.SUCCESS

    def apply_operation(self, operation: Operation) -> bool:
        """Return whether `operation` had an effect."""
        signers = {key for signed in operation.signed_statements for key in signed.signers}
        if not signers <= self._state.vote_keys.keys():
            return False
        if operation.is_evidence:
            return self._apply_evidence(operation)
        statement, (vote_key,), _ = operation.signed_statements[0]
        if not self._state.is_active(vote_key):
            return False
        if isinstance(statement, Checkpoint):
            return self._apply_checkpoint_signature(vote_key, statement)
        return self._apply_fence_nonce(vote_key, statement)

    def _apply_checkpoint_signature(self, vote_key: bytes, checkpoint: Checkpoint) -> bool:
        if self._state.is_ready(vote_key) or checkpoint != self._state.terms[-1].checkpoint:
            return False
        self._state.vote_keys[vote_key].last_ready_term = checkpoint.term
        if vote_key not in self._state.validator_set.vote_keys:
            self._state.mark_as_running(vote_key)
        return True

    def _apply_fence_nonce(self, vote_key: bytes, statement: Statement) -> bool:
        record, term = self._state.vote_keys[vote_key], self._state.open_term.term
        nonce = statement.encode().removeprefix(FENCE_NONCE_TAG.to_bytes())
        if self._state.governance.protocol_version >= 5 and nonce.startswith(HEARTBEAT_PREFIX):
            is_current = nonce == HEARTBEAT_PREFIX + term.to_bytes(8, "little")
            return is_current and self._state.mark_as_running(vote_key)
        key_and_nonce = vote_key + nonce
        count = record.fence_count if record.fence_term == term else 0
        if key_and_nonce in self._state.fence_nonces or count >= MAX_FENCE_COUNT_PER_TERM:
            return False
        self._state.fence_nonces.add(key_and_nonce)
        record.enter_term(term)
        record.fence_count += 1
        return True

    def _apply_evidence(self, operation: Operation) -> bool:
        first, *others = operation.signed_statements
        if not others and any(term.checkpoint == first.statement for term in self._state.terms):
            return False
        signers = operation.get_offenders(self._state.governance.protocol_version)
        offenders = list(filter(self._state.is_slashable, signers))
        for vote_key in offenders:
            self._slash_key(vote_key)
        return bool(offenders)

    def _slash_key(self, vote_key: bytes) -> None:
        candidate = self._state.get_candidate(vote_key)
        stake_before = candidate.get_total_stake()
        self._state.vote_keys[vote_key].is_slashed = candidate.is_jailed = True
        candidate.stake -= _get_penalty(candidate.stake)
        for entry in candidate.unbonding:
            entry.stake -= _get_penalty(entry.stake)
        candidate.unbonding = [entry for entry in candidate.unbonding if entry.stake]
        issuer = self._state.governance.assets[STAKING_ASSET].issuer
        penalty = stake_before - candidate.get_total_stake()
        self._accounts.add_balance(issuer, STAKING_ASSET, penalty)
