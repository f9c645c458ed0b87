"""The election of the next validator set."""

from bisect import bisect_left

from .staking_state import Candidate, StakingState
from .validator_set import MAX_SEAT_COUNT, Seat, ValidatorSet

MIN_CAPPED_SEAT_COUNT = 4
CHECKPOINT_DUTY_TERM_COUNT = 144


def _has_enough_proposers(state: StakingState) -> bool:
    flags = zip(state.validator_set.seats, state.open_term.has_proposed, strict=True)
    proposers = [seat for seat, flag in flags if flag]
    if state.governance.protocol_version >= 2:
        return 2 * sum(seat.stake for seat in proposers) > state.validator_set.total_stake
    return state.validator_set.has_quorum({seat.vote_key for seat in proposers})


def _find_demotable_owners(state: StakingState, seats_by_owner: dict[bytes, Seat]) -> set[bytes]:
    if state.governance.protocol_version < 2:
        return {
            owner
            for owner, seat in seats_by_owner.items()
            if not state.is_ready(seat.vote_key)
            and not state.is_ready(state.candidates[owner].vote_key)
        }
    return {
        record.owner
        for vote_key, record in state.vote_keys.items()
        if record.last_seated_term is not None
        and record.last_seated_term >= state.open_term.term - CHECKPOINT_DUTY_TERM_COUNT
        and state.is_slashable(vote_key)
        and not state.is_ready(vote_key)
    }


def list_contenders(state: StakingState) -> list[Candidate]:
    return [
        candidate
        for candidate in state.candidates.values()
        if candidate.vote_key
        and not candidate.is_jailed
        and candidate.stake >= state.settings.limits.minimum_stake
    ]


def _compute_turnover_limit(state: StakingState) -> int:
    """Return how many vote keys an election can add, and how many it can unseat."""
    if state.governance.protocol_version < 4:
        return MAX_SEAT_COUNT
    return max(1, len(state.validator_set.seats) // 3)


def _list_staying(state: StakingState, seats_by_owner: dict[bytes, Seat]) -> list[Candidate]:
    """Return the contenders that neither a removal nor the minimum stake excludes, by rank."""
    limits, seat_count = state.settings.limits, len(state.validator_set.seats)
    least_stake = 1 if state.governance.protocol_version >= 4 else limits.minimum_stake
    ranking = sorted(
        (c for c in state.candidates.values() if not c.is_jailed and c.stake >= least_stake),
        key=lambda candidate: (-candidate.stake, candidate.owner),
    )
    low = {c.owner for c in ranking if c.stake < limits.minimum_stake}
    removed = {c.owner for c in ranking if state.governance.get_controls(c.owner).is_removed} - low
    seated = [c.owner for c in ranking if c.owner in seats_by_owner]
    if state.governance.protocol_version >= 4:
        seated.sort(key=lambda owner: state.is_available(seats_by_owner[owner].vote_key))
    leavers = [o for o in seated if o in removed][: min(limits.max_swap_count, seat_count // 3)]
    leavers += [owner for owner in seated if owner in low]
    departed_count = seat_count - len(seated)
    del leavers[max(0, _compute_turnover_limit(state) - departed_count) :]
    excluded = (low | removed).difference(seated).union(leavers)
    return [candidate for candidate in ranking if candidate.owner not in excluded]


def _rank_contenders(state: StakingState, seats_by_owner: dict[bytes, Seat]) -> list[Candidate]:
    ranking = _list_staying(state, seats_by_owner)
    if not _has_enough_proposers(state):
        return ranking
    allowance = state.validator_set.total_stake // 3
    demotable_owners = _find_demotable_owners(state, seats_by_owner)
    demoted_owners = set()
    for candidate in reversed(ranking):
        seat = seats_by_owner.get(candidate.owner)
        stake = 0 if seat is None else seat.stake
        if candidate.owner in demotable_owners and stake <= allowance:
            allowance -= stake
            demoted_owners.add(candidate.owner)
    return sorted(ranking, key=lambda candidate: candidate.owner in demoted_owners)


def _select_seats(
    state: StakingState, seats_by_owner: dict[bytes, Seat], repeat_allowance: int
) -> tuple[dict[bytes, Seat], int]:
    """Return the new seat of each selected owner in order, and the number of unused rotations."""
    selected: dict[bytes, Seat] = {}
    ranking, limits = _rank_contenders(state, seats_by_owner), state.settings.limits
    turnover_limit = _compute_turnover_limit(state)
    incumbent_count = sum(candidate.owner in seats_by_owner for candidate in ranking)
    kept_count = min(incumbent_count, max(0, len(state.validator_set.seats) - turnover_limit))
    seat_count = max(limits.seat_count, kept_count)
    max_swap_count = min(limits.max_swap_count, turnover_limit, seat_count - kept_count)
    previous_keys = (state.previous_set or state.validator_set).vote_keys
    swap_count = rotation_count = 0
    for candidate in ranking:
        if len(selected) == seat_count:
            break
        seat = seats_by_owner.get(candidate.owner)
        is_repeat = seat is not None and seat.vote_key not in previous_keys
        if (
            state.is_available(candidate.vote_key)
            and not (is_repeat and repeat_allowance == 0)
            and (seat is None or seat.vote_key != candidate.vote_key)
            and swap_count < max_swap_count
            and (seat is None or rotation_count < incumbent_count - kept_count)
        ):
            rotation_count += seat is not None
            repeat_allowance -= is_repeat
            swap_count += 1
            selected[candidate.owner] = Seat(candidate.vote_key, candidate.stake)
        elif seat is not None:
            selected[candidate.owner] = Seat(seat.vote_key, candidate.stake)
    return selected, min(max_swap_count - swap_count, incumbent_count - kept_count - rotation_count)


def cap_stakes(seats: list[Seat]) -> list[Seat]:
    """Limit each stake to the highest value under which no seat holds a third of the total."""

    def holds_a_third(limit: int) -> bool:
        return 3 * limit >= sum(min(seat.stake, limit) for seat in seats)

    limits = range(1, max(seat.stake for seat in seats) + 1)
    # The index of the first limit that is too high equals the limit before it.
    limit = bisect_left(limits, True, key=holds_a_third)
    return [Seat(seat.vote_key, min(seat.stake, limit)) for seat in seats]


def _elect_set(state: StakingState) -> ValidatorSet:
    incumbent_seats = {
        state.vote_keys[seat.vote_key].owner: seat
        for seat in state.validator_set.seats
        if not state.vote_keys[seat.vote_key].is_slashed
    }
    repeat_allowance = MAX_SEAT_COUNT
    if state.governance.protocol_version >= 5:
        _, repeat_allowance = _select_seats(state, incumbent_seats, 0)
    selected, _ = _select_seats(state, incumbent_seats, repeat_allowance)
    newcomers = (seat for owner, seat in selected.items() if owner not in incumbent_seats)
    positions: list[Seat | None] = []
    for old_seat in state.validator_set.seats:
        owner = state.vote_keys[old_seat.vote_key].owner
        is_kept = owner in incumbent_seats and owner in selected
        positions.append(selected[owner] if is_kept else next(newcomers, None))
    seats = [seat for seat in positions if seat is not None] + list(newcomers)
    if state.governance.protocol_version >= 2 and len(seats) >= MIN_CAPPED_SEAT_COUNT:
        seats = cap_stakes(seats)
    if seats:
        result = ValidatorSet(seats)
        if result.has_quorum(set(filter(state.is_available, result.vote_keys))):
            return result
    return state.validator_set


def run_election(state: StakingState) -> None:
    state.settings.start_election(state.elected_term + 1)
    state.elected_set = _elect_set(state)
    state.elected_term += 1
    for seat in state.elected_set.seats:
        state.vote_keys[seat.vote_key].last_seated_term = state.elected_term
        candidate = state.get_candidate(seat.vote_key)
        for entry in candidate.unbonding:
            if seat.stake > candidate.stake and entry.last_term == state.elected_term - 1:
                entry.last_term = state.elected_term
