"""The cases of test-vectors/p4.json, which the report of `tilbury bench` judges too."""

import json
from collections import defaultdict
from pathlib import Path

import pytest

from history_checker.checks.liveness import LivenessMonitor
from history_checker.history import History, JsonObject
from history_checker.protocol.validator_set import Seat, ValidatorSet
from history_checker.report import Report, Rule

CASES = json.loads((Path(__file__).parents[2] / "test-vectors/p4.json").read_bytes())
VALIDATOR_COUNT = 8
RULES = {
    "Lag": Rule.LAG,
    "Stall": Rule.STALL,
    "Trailing": Rule.TRAILING_NODE,
    "CatchUp": Rule.NOT_CAUGHT_UP,
}


def list_trace_events(step: JsonObject, start_time_us: int) -> list[JsonObject]:
    events: list[JsonObject] = []
    times_ms = range(step["at_ms"], max(step.get("until_ms", 0), step["at_ms"]) + 1, 1000)
    for height, time_ms in enumerate(times_ms, step["height"]):
        time_us = start_time_us + 1000 * time_ms
        if step["action"] == "start":
            events.append({"time_us": time_us, "event": "started", "finalized": {"height": height}})
        status = {
            "time_us": time_us,
            "event": "status",
            "finalized_height": height,
            "head_height": height + step.get("lag", 2),
            "is_caught_up": step.get("is_caught_up", True),
            "is_fenced": step.get("is_fenced", False),
        }
        events.append(status)
    return events


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_judges_shared_case(recorded_directory: Path, case: JsonObject) -> None:
    history = History(recorded_directory)
    genesis, keys = history.genesis, [bytes([index]) * 48 for index in range(VALIDATOR_COUNT)]
    history.genesis = genesis._replace(
        parameters=genesis.parameters._replace(
            slot_duration_ms=750, epoch_length=100, switch_delay=10
        ),
        validators=[genesis.validators[0]._replace(vote_key=key) for key in keys],
    )
    history.start_time_us = 1000 * genesis.parameters.genesis_time_ms
    history.end_time_us = history.start_time_us + 1000 * case["duration_ms"]
    history.node_names = [f"validator-{index}" for index in range(VALIDATOR_COUNT)]
    history.faults = []
    traces: dict[str, list[JsonObject]] = defaultdict(list)
    for step in case["steps"]:
        names = [history.node_names[index] for index in step["nodes"]]
        if step["action"] in ("start", "report"):
            for name in names:
                traces[name] += list_trace_events(step, history.start_time_us)
        else:
            time_us = history.start_time_us + 1000 * step["at_ms"]
            history.faults.append(step | {"time_us": time_us, "nodes": names})

    sets = [ValidatorSet(Seat(keys[index], 1) for index in indices) for indices in case["sets"]]
    report = Report()
    LivenessMonitor(history, sets, report).check_traces(traces)
    violations = {
        name: sorted(history.node_names.index(text.split()[0]) for text in report.examples[rule])
        for name, rule in RULES.items()
        if rule in report.examples
    }
    assert violations == case["violations"]
