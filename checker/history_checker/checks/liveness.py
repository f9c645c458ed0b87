"""P4: bounded lag and rising finality with a quorum, and no new finality without one."""

from bisect import bisect_right
from collections.abc import Iterable
from itertools import pairwise

from ..history import History, JsonObject
from ..protocol.statements import Vote
from ..protocol.validator_set import ValidatorSet
from ..report import Report, Rule
from .availability import CATCH_UP_TIMEOUT_US, Node
from .votes import parse_statement

MAX_LAG = 3
RECONNECTION_GRACE_US = 3_000_000
MIN_GRACE_SLOT_COUNT = 4
SAMPLE_INTERVAL_US = 25_000
# A fault's time precedes its effect, and a partition reaches the nodes one by one.
FAULT_EFFECT_DELAY_US = 500_000
# A fence ends at the first root after its nonce, which can miss the current term.
MAX_FENCED_TERM_COUNT = 3


def _infer_crashes(history: History, name: str, trace: list[JsonObject]) -> list[JsonObject]:
    """Return a `kill` after the last event of each process that ended without a recorded fault."""
    stop_times_us = [
        fault["time_us"]
        for fault in history.faults
        if name in fault["nodes"] and fault["action"] in ("kill", "restart", "restart_all", "wipe")
    ]
    starts = [(i, event["time_us"]) for i, event in enumerate(trace) if event["event"] == "started"]
    return [
        {"time_us": trace[index - 1]["time_us"] + 1, "action": "kill", "nodes": [name]}
        for (_, previous_us), (index, started_us) in pairwise(starts)
        if not any(previous_us < stop_us <= started_us for stop_us in stop_times_us)
    ]


class LivenessMonitor:
    """Replays faults and trace events in time order. `sets[term]` is each term's set."""

    def __init__(self, history: History, sets: list[ValidatorSet], report: Report) -> None:
        self._history, self._sets, self._report = history, sets, report
        self._parameters = history.genesis.parameters
        keys = {f"validator-{i}": v.vote_key for i, v in enumerate(history.genesis.validators)}
        self._nodes = {name: Node(name, keys.get(name, b"")) for name in history.node_names}
        self._grace_us = max(
            RECONNECTION_GRACE_US, MIN_GRACE_SLOT_COUNT * 1000 * self._parameters.slot_duration_ms
        )
        self._fault_delay_ms = 0
        # The highest finalized height of any node over time.
        self._rise_times_us, self._rise_heights = [0], [0]
        self._voted_height = 0
        self._quorum_lost_us: int | None = None
        self._height_limit = 0
        # The nodes for which the bounds apply, as of the last sample or fault.
        self._bound_names: set[str] = set()
        self._reported: set[tuple[Rule, str, int]] = set()

    def check_traces(self, traces: dict[str, list[JsonObject]]) -> None:
        history = self._history
        crashes = [
            c for name, trace in traces.items() for c in _infer_crashes(history, name, trace)
        ]
        self._report.counts.update(
            fault_count=len(history.faults), unrecorded_stop_count=len(crashes)
        )
        timeline: list[tuple[int, Node | None, JsonObject | None]] = []
        timeline += [(fault["time_us"], None, fault) for fault in history.faults + crashes]
        for name, trace in traces.items():
            timeline += [(event["time_us"], self._nodes[name], event) for event in trace]
        first_us = min((item[0] for item in timeline), default=history.start_time_us)
        sample_times_us = range(first_us, history.end_time_us, SAMPLE_INTERVAL_US)
        timeline += [(time_us, None, None) for time_us in sample_times_us]
        for time_us, node, event in sorted(timeline, key=lambda item: item[0]):
            if time_us > history.end_time_us:
                break
            if event is None:
                self._check_sample(time_us)
            elif node is None:
                self._apply_fault(event)
                self._update_quorum(time_us)
            else:
                self._apply_trace_event(node, event)
        if not self._report.counts["bound_duration_ms"]:
            self._report.add_violation(Rule.STALL, "a quorum was never up during the measurement")

    def _add_violation(self, rule: Rule, time_us: int, subject: str, key: int, text: str) -> None:
        """Report a violation once per `rule`, `subject` and `key`, however long it lasts."""
        if time_us >= self._history.start_time_us and (rule, subject, key) not in self._reported:
            self._reported.add((rule, subject, key))
            time = self._history.format_time(time_us)
            self._report.add_violation(rule, f"{subject} at {time}: {text}")

    def _get_set(self, height: int) -> ValidatorSet:
        return self._sets[min(self._parameters.get_term(height), len(self._sets) - 1)]

    def _find_quorum_side(self, nodes: Iterable[Node], heights: Iterable[int]) -> bool | None:
        """Return `is_partitioned` of the side whose `nodes` hold a quorum for all `heights`."""
        keys: dict[bool, set[bytes]] = {False: set(), True: set()}
        for node in nodes:
            keys[node.is_partitioned].add(node.vote_key)
        sets = set(map(self._get_set, heights))
        return next((side for side in keys if all(s.has_quorum(keys[side]) for s in sets)), None)

    def _get_running_nodes(self) -> list[Node]:
        return [node for node in self._nodes.values() if node.is_running and not node.is_paused]

    def _apply_fault(self, fault: JsonObject) -> None:
        action, time_us = fault["action"], fault["time_us"]
        if action == "delay_votes":
            self._fault_delay_ms = max(self._fault_delay_ms, fault["delay_ms"])
        if action == "heal":
            self._fault_delay_ms = 0
        for node in self._nodes.values():
            if action in ("partition", "heal"):
                node.is_partitioned = action == "partition" and node.name in fault["nodes"]
            elif node.name in fault["nodes"]:
                node.apply_fault(action, time_us)

    def _apply_trace_event(self, node: Node, event: JsonObject) -> None:
        time_us = event["time_us"]
        node.apply_trace_event(event)
        if event["event"] == "signed" and isinstance(vote := parse_statement(event), Vote):
            self._voted_height = max(self._voted_height, vote.target.height)
        if event["event"] == "status":
            self._check_lag(node, time_us)
            if node.claims_fenced and not node.is_wiped:
                text = "is_fenced is set, but the node has kept its signer file"
                self._add_violation(
                    Rule.UNJUSTIFIED_FENCE, time_us, node.name, node.started_us, text
                )
            self._record_finalized_height(node, event["finalized_height"], time_us)

    def _record_finalized_height(self, node: Node, height: int, time_us: int) -> None:
        if height <= self._rise_heights[-1]:
            return
        if self._bound_names and time_us >= self._history.start_time_us:
            gap_ms = (time_us - self._rise_times_us[-1]) // 1000
            self._report.record_maximum("max_finality_gap_ms", gap_ms)
        self._update_height_limit(time_us)
        if self._quorum_lost_us is not None and height > self._height_limit:
            text = f"height {height} is final, but the quorum ended at {self._height_limit}"
            self._add_violation(Rule.FINALITY_WITHOUT_QUORUM, time_us, node.name, 0, text)
        self._rise_times_us.append(time_us)
        self._rise_heights.append(height)

    def _update_height_limit(self, time_us: int) -> None:
        """Without a quorum, only blocks that already have votes can still become final."""
        next_height = self._rise_heights[-1] + 1
        if self._find_quorum_side(self._get_running_nodes(), [next_height]) is not None:
            self._quorum_lost_us = None
            return
        self._quorum_lost_us = self._quorum_lost_us or time_us
        if time_us - self._quorum_lost_us <= FAULT_EFFECT_DELAY_US:
            self._height_limit = self._voted_height

    def _update_quorum(self, time_us: int) -> None:
        height, nodes = self._rise_heights[-1], self._nodes.values()
        # At a handoff, the old set finalizes its last block through a child from the new set.
        heights = (height + 1, height + 2)
        self._update_height_limit(time_us)
        if any(node.is_partitioned for node in nodes):
            connected_side = self._find_quorum_side(self._get_running_nodes(), heights)
            for node in nodes:
                if node.is_partitioned != connected_side:
                    node.reset_connection(time_us)
        for node in nodes:
            node.update_availability(time_us, height)
        cutoff_us = time_us - self._grace_us
        voters = (node for node in nodes if (node.voting_since_us or time_us) <= cutoff_us)
        side = self._find_quorum_side(voters, heights)
        self._bound_names = {
            node.name
            for node in nodes
            if node.is_partitioned == side and (node.synced_since_us or time_us) <= cutoff_us
        }

    def _check_lag(self, node: Node, time_us: int) -> None:
        is_bound = node.name in self._bound_names and (node.has_caught_up or node.claims_caught_up)
        if not is_bound or time_us < self._history.start_time_us:
            return
        head, finalized = node.head_height, node.finalized_height
        self._report.record_maximum("max_lag", head - finalized)
        if head - finalized > MAX_LAG:
            text = f"head_height {head} is {head - finalized} above finalized_height {finalized}"
            self._add_violation(Rule.LAG, time_us, node.name, finalized, text)

    def _check_sample(self, time_us: int) -> None:
        self._update_quorum(time_us)
        # An ack and a vote are both delayed.
        timeout_us = self._grace_us + 2000 * (self._history.vote_delay_ms + self._fault_delay_ms)
        if self._bound_names and time_us >= self._history.start_time_us:
            self._report.counts["bound_duration_ms"] += SAMPLE_INTERVAL_US // 1000
            height, rise_us = self._rise_heights[-1], self._rise_times_us[-1]
            if time_us - rise_us > timeout_us:
                text = f"finalized height {height} is from {self._history.format_time(rise_us)}"
                self._add_violation(Rule.STALL, time_us, "the chain", height, text)
        old_height = self._rise_heights[bisect_right(self._rise_times_us, time_us - timeout_us) - 1]
        for node in self._nodes.values():
            self._check_lag(node, time_us)
            self._check_recovery(node, time_us)
            if node.name in self._bound_names and node.finalized_height < old_height:
                text = f"height {node.finalized_height}, {timeout_us // 1000} ms after {old_height}"
                self._add_violation(
                    Rule.TRAILING_NODE, time_us, node.name, node.available_since_us, text
                )

    def _check_recovery(self, node: Node, time_us: int) -> None:
        requested_us = node.start_requested_us
        if requested_us is not None and time_us - requested_us > CATCH_UP_TIMEOUT_US:
            text = f"no start since the fault at {self._history.format_time(requested_us)}"
            self._add_violation(Rule.NO_RECOVERY, time_us, node.name, requested_us, text)
        height = self._rise_heights[-1]
        term = self._parameters.get_term(height)
        is_seated = node.vote_key in self._get_set(height).vote_keys
        if not (node.is_wiped and is_seated and node.name in self._bound_names):
            node.fence_reference_term = term
        elif term - node.fence_reference_term >= MAX_FENCED_TERM_COUNT:
            text = f"seated, connected and still fenced since term {node.fence_reference_term}"
            self._add_violation(Rule.NO_RECOVERY, time_us, node.name, node.started_us, text)
