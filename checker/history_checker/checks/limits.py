"""The limits of P4, as docs/promises.md defines them."""

from bisect import bisect_right
from collections.abc import Callable
from dataclasses import dataclass

from ..protocol.genesis import Parameters
from ..protocol.lag_rule import MAX_LAG
from ..protocol.validator_set import ValidatorSet
from ..report import Rule
from .availability import Node

GRACE_US = 3_000_000
STALL_SLOT_COUNT = 4
CATCH_UP_TIMEOUT_US = 60_000_000


@dataclass
class Periods:
    """Since when each condition has held for one node while its side had a quorum."""

    caught_up_us: int | None = None
    timed_us: int | None = None
    up_us: int | None = None
    catch_up_due_us: int | None = None
    # Since when the same validators have been that quorum.
    quorum_us: int = 0


def _extend_period(since_us: int | None, holds: bool, time_us: int) -> int | None:
    return (time_us if since_us is None else since_us) if holds else None


class LimitMonitor:
    """Call `check_period` for the time since the last change, and `update_periods` after each."""

    def __init__(self, parameters: Parameters, sets: list[ValidatorSet], nodes: list[Node]) -> None:
        self._parameters, self._sets, self._nodes = parameters, sets, nodes
        self._periods = {node.name: Periods() for node in nodes}
        self._base_limit_us = max(GRACE_US, STALL_SLOT_COUNT * 1000 * parameters.slot_duration_ms)
        # When the highest finalized height of a caught-up node with a quorum rose, and to what.
        self._rises: list[tuple[int, int]] = []
        self._vote_delay_ms = 0
        self._vote_delay_ends_us: dict[int, int] = {}
        # The worst excess by rule and node: its value, its start, and a description.
        self.violations: dict[tuple[Rule, str], tuple[int, int, str]] = {}
        self.max_lag = self.max_stall_us = self.bound_duration_us = 0

    def is_bound(self, node: Node, time_us: int) -> bool:
        """Return whether `node` has been caught up, with a quorum, for `GRACE_US` at `time_us`."""
        periods = self._periods[node.name]
        since_us = periods.caught_up_us
        return since_us is not None and max(since_us, periods.quorum_us) + GRACE_US < time_us

    def _find_quorum_start_us(
        self, side: list[Node], get_start_us: Callable[[Node], int | None]
    ) -> int | None:
        """Return since when the same nodes of `side` hold a quorum of every governing set."""
        height = max((node.finalized_height for node in side if node.is_available), default=0)
        first, last = (self._parameters.get_term(height + d) for d in (1, MAX_LAG + 1))
        sets = self._sets[first : last + 1]
        starts_us = {n.vote_key: us for n in side if (us := get_start_us(n)) is not None}

        def has_quorum(time_us: int) -> bool:
            keys = {key for key, start_us in starts_us.items() if start_us <= time_us}
            return bool(sets) and all(validator_set.has_quorum(keys) for validator_set in sets)

        times_us = sorted(set(starts_us.values()))
        index = bisect_right(times_us, False, key=has_quorum)
        return times_us[index] if index < len(times_us) else None

    def update_periods(self, time_us: int, vote_delay_ms: int) -> None:
        self._vote_delay_ms = vote_delay_ms
        time_us = max(time_us, 1000 * self._parameters.genesis_time_ms)

        def get_up_start_us(node: Node) -> int | None:
            return _extend_period(self._periods[node.name].up_us, node.is_up, time_us)

        for is_partitioned in (False, True):
            side = [node for node in self._nodes if node.is_partitioned == is_partitioned]
            quorum_us = self._find_quorum_start_us(side, get_up_start_us)
            running_us = self._find_quorum_start_us(side, lambda n: 0 if n.is_available else None)
            for node in side:
                is_caught_up = quorum_us is not None and node.is_caught_up
                is_due = node.is_available and not (node.claims_caught_up or node.is_impaired)
                old = self._periods[node.name]
                self._periods[node.name] = Periods(
                    _extend_period(old.caught_up_us, is_caught_up, time_us),
                    _extend_period(old.timed_us, is_caught_up and not node.is_impaired, time_us),
                    _extend_period(old.up_us, is_caught_up and node.is_up, time_us),
                    _extend_period(old.catch_up_due_us, running_us is not None and is_due, time_us),
                    quorum_us or 0,
                )
                if is_caught_up and (not self._rises or self._rises[-1][1] < node.finalized_height):
                    self._rises.append((time_us, node.finalized_height))

    def check_period(self, start_us: int, end_us: int) -> None:
        """Check a part of the measurement in which no state changed."""
        self._vote_delay_ends_us[self._vote_delay_ms] = end_us
        bound_nodes = [node for node in self._nodes if self.is_bound(node, end_us)]
        self.bound_duration_us += end_us - start_us if bound_nodes else 0
        for node in self._nodes:
            lag = node.head_height - node.finalized_height
            self.max_lag = max(self.max_lag, lag)
            if lag > MAX_LAG:
                text = f"head_height is {lag} above finalized_height {node.finalized_height}"
                self._record_excess(Rule.LAG, node, lag, start_us, text)
        for node in self._nodes:
            periods = self._periods[node.name]
            if (due_us := periods.catch_up_due_us) is not None:
                self._check_duration(Rule.NOT_CAUGHT_UP, node, due_us, end_us, CATCH_UP_TIMEOUT_US)
            if periods.timed_us is not None:
                self._check_progress(node, max(periods.timed_us, periods.quorum_us), end_us)

    def _check_progress(self, node: Node, since_us: int, end_us: int) -> None:
        rule, start_us = Rule.STALL, max(since_us, node.last_rise_us)
        self.max_stall_us = max(self.max_stall_us, end_us - start_us)
        index = bisect_right(self._rises, node.finalized_height, key=lambda rise: rise[1])
        # The end of a long stall reaches the nodes one by one, which is no second violation.
        is_known_stall = self.violations.get((rule, node.name), (0, None))[1] == start_us
        if index < len(self._rises) and not is_known_stall:
            rule, start_us = Rule.TRAILING_NODE, min(start_us, max(since_us, self._rises[index][0]))
        ends_us = self._vote_delay_ends_us.items()
        delay_ms = max((ms for ms, until_us in ends_us if until_us > start_us), default=0)
        # An ack and a vote are both delayed.
        self._check_duration(rule, node, start_us, end_us, self._base_limit_us + 2000 * delay_ms)

    def _check_duration(
        self, rule: Rule, node: Node, start_us: int, end_us: int, limit_us: int
    ) -> None:
        if (duration_us := end_us - start_us) > limit_us:
            text = (
                f"for {duration_us // 1000} ms at height {node.finalized_height}, "
                f"above the limit of {limit_us // 1000} ms"
            )
            self._record_excess(rule, node, duration_us, start_us, text)

    def _record_excess(self, rule: Rule, node: Node, value: int, start_us: int, text: str) -> None:
        if value > self.violations.get((rule, node.name), (0,))[0]:
            self.violations[rule, node.name] = (value, start_us, text)
