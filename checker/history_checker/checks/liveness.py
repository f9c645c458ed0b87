"""P4: its limits while there is a quorum, no new finality without one, and recovery."""

from itertools import groupby, pairwise

from ..history import History, JsonObject
from ..protocol.statements import Vote
from ..protocol.validator_set import ValidatorSet
from ..report import Report, Rule
from .availability import STARTUP_WAIT_US, STOP_ACTIONS, Node
from .limits import CATCH_UP_TIMEOUT_US, LimitMonitor
from .votes import parse_statement

# A fault's time precedes its effect, and a partition reaches the nodes one by one.
FAULT_EFFECT_DELAY_US = 500_000
# A fence ends at the first root after its nonce, which can miss the current term.
MAX_FENCED_TERM_COUNT = 3


def _infer_crashes(history: History, name: str, trace: list[JsonObject]) -> list[JsonObject]:
    """Return a `kill` after the last event of each process that ended without a recorded fault."""
    stop_times_us = [
        fault["time_us"]
        for fault in history.faults
        if name in fault["nodes"] and fault["action"] in STOP_ACTIONS
    ]
    starts = [(i, event["time_us"]) for i, event in enumerate(trace) if event["event"] == "started"]
    return [
        {"time_us": trace[index - 1]["time_us"], "action": "kill", "nodes": [name]}
        for (_, previous_us), (index, started_us) in pairwise(starts)
        if not any(previous_us <= stop_us <= started_us for stop_us in stop_times_us)
    ]


class LivenessMonitor:
    """Replays faults and trace events in time order. `sets[term]` is each term's set."""

    def __init__(self, history: History, sets: list[ValidatorSet], report: Report) -> None:
        self._history, self._sets, self._report = history, sets, report
        self._parameters = history.genesis.parameters
        keys = {f"validator-{i}": v.vote_key for i, v in enumerate(history.genesis.validators)}
        self._nodes = {name: Node(name, keys.get(name, b"")) for name in history.node_names}
        self._limits = LimitMonitor(self._parameters, sets, list(self._nodes.values()))
        self._chain_height = self._voted_height = self._height_limit = 0
        self._quorum_lost_us: int | None = None
        self._reported: set[tuple[Rule, str, int]] = set()

    def _build_timeline(
        self, traces: dict[str, list[JsonObject]]
    ) -> list[tuple[int, Node | None, JsonObject | None]]:
        """Return the faults, the nodes' events, and the further times at which to check."""
        history = self._history
        crashes = [c for item in traces.items() for c in _infer_crashes(history, *item)]
        self._report.counts.update(
            fault_count=len(history.faults), unrecorded_stop_count=len(crashes)
        )
        timeline: list[tuple[int, Node | None, JsonObject | None]] = []
        timeline += [(fault["time_us"], None, fault) for fault in history.faults + crashes]
        timeline.append((history.end_time_us, None, None))
        for name, trace in traces.items():
            for event in trace:
                if event["event"] == "started":
                    timeline.append((event["time_us"] + STARTUP_WAIT_US, None, None))
                if event["event"] in ("started", "status", "signed"):
                    timeline.append((event["time_us"], self._nodes[name], event))
        timeline.sort(key=lambda item: item[0])
        return [item for item in timeline if item[0] <= history.end_time_us]

    def check_traces(self, traces: dict[str, list[JsonObject]]) -> None:
        history, limits, nodes = self._history, self._limits, self._nodes.values()
        checked_us = history.start_time_us
        for time_us, items in groupby(self._build_timeline(traces), key=lambda item: item[0]):
            changes = []
            for _, node, event in items:
                if event is None or event.get("event") != "signed":
                    changes.append((node, event))
                elif isinstance(vote := parse_statement(event), Vote):
                    self._voted_height = max(self._voted_height, vote.target.height)
                    self._update_height_limit(time_us)
            if not changes:
                continue
            if time_us > checked_us:
                limits.check_period(checked_us, time_us)
                checked_us = time_us
                for node in nodes:
                    self._check_recovery(node, time_us)
            for node, event in changes:
                if event is not None:
                    self._apply_change(node, event)
            self._update_height_limit(time_us)
            for node in nodes:
                node.infer_catch_up(time_us, self._chain_height)
            fault_delay_ms = max(node.vote_delay_ms for node in nodes)
            limits.update_periods(time_us, history.vote_delay_ms + fault_delay_ms)
        self._report_limits()

    def _report_limits(self) -> None:
        limits, report = self._limits, self._report
        for (rule, name), (_, start_us, text) in limits.violations.items():
            report.add_violation(rule, f"{name} at {self._history.format_time(start_us)}: {text}")
        report.record_maximum("max_lag", limits.max_lag)
        report.record_maximum("max_finality_gap_ms", limits.max_stall_us // 1000)
        report.record_maximum("bound_duration_ms", limits.bound_duration_us // 1000)
        if not limits.bound_duration_us:
            report.add_violation(Rule.STALL, "a quorum was never up during the measurement")

    def _add_violation(self, rule: Rule, time_us: int, subject: str, key: int, text: str) -> None:
        """Report a violation once per `rule`, `subject` and `key`, however long it lasts."""
        if time_us >= self._history.start_time_us and (rule, subject, key) not in self._reported:
            self._reported.add((rule, subject, key))
            time = self._history.format_time(time_us)
            self._report.add_violation(rule, f"{subject} at {time}: {text}")

    def _get_set(self, height: int) -> ValidatorSet:
        return self._sets[min(self._parameters.get_term(height), len(self._sets) - 1)]

    def _apply_change(self, node: Node | None, event: JsonObject) -> None:
        """Apply an event of `node`, or a fault if there is no node."""
        time_us = event["time_us"]
        if node is None:
            for affected_node in self._nodes.values():
                affected_node.apply_fault(event)
            return
        node.apply_trace_event(event)
        if node.claims_fenced and not node.is_wiped:
            text = "is_fenced is set, but the node has kept its signer file"
            self._add_violation(Rule.UNJUSTIFIED_FENCE, time_us, node.name, node.started_us, text)
        if (height := node.finalized_height) > self._chain_height:
            self._update_height_limit(time_us)
            is_loaded = event["event"] == "started"
            if self._quorum_lost_us is not None and height > self._height_limit and not is_loaded:
                text = f"height {height} is final, but the quorum ended at {self._height_limit}"
                self._add_violation(Rule.FINALITY_WITHOUT_QUORUM, time_us, node.name, 0, text)
            self._chain_height = height

    def _update_height_limit(self, time_us: int) -> None:
        """Without a quorum, only blocks that already have votes can still become final."""
        nodes = [node for node in self._nodes.values() if node.is_available]
        sides = ({n.vote_key for n in nodes if n.is_partitioned == side} for side in (False, True))
        if any(map(self._get_set(self._chain_height + 1).has_quorum, sides)):
            self._quorum_lost_us = None
            return
        self._quorum_lost_us = self._quorum_lost_us or time_us
        if time_us - self._quorum_lost_us <= FAULT_EFFECT_DELAY_US:
            self._height_limit = self._voted_height

    def _check_recovery(self, node: Node, time_us: int) -> None:
        requested_us = node.start_requested_us
        if requested_us is not None and time_us - requested_us > CATCH_UP_TIMEOUT_US:
            text = f"no start since the fault at {self._history.format_time(requested_us)}"
            self._add_violation(Rule.NO_RECOVERY, time_us, node.name, requested_us, text)
        term = self._parameters.get_term(self._chain_height)
        is_seated = node.vote_key in self._get_set(self._chain_height).vote_keys
        if not (node.is_wiped and is_seated and self._limits.is_bound(node, time_us)):
            node.fence_reference_term = term
        elif term - node.fence_reference_term >= MAX_FENCED_TERM_COUNT:
            text = f"seated, connected and still fenced since term {node.fence_reference_term}"
            self._add_violation(Rule.NO_RECOVERY, time_us, node.name, node.started_us, text)
