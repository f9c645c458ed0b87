"""P4 binds the nodes that the fault record shows to be up, whatever their flags claim."""

import json

import pytest

from history_checker.history import read_json_lines
from history_checker.report import Rule

from .tampering import FAULT_FILE, HistoryEditor


def freeze_nodes(editor: HistoryEditor, names: list[str], start_s: float, **flags: bool) -> None:
    """End the nodes' traces with their first status after `start_s`, and set `flags` in it."""
    for name in names:
        with editor.edit_lines(f"traces/{name}.jsonl") as trace:
            status = editor.select_events(trace, "status", start_s, 18)[0]
            status.update(flags)
            del trace[trace.index(status) + 1 :]


def set_lag(editor: HistoryEditor, start_s: float, lag: int, **flags: bool) -> None:
    with editor.edit_lines("traces/validator-2.jsonl") as trace:
        status = editor.select_events(trace, "status", start_s, 18)[0]
        status.update(flags, head_height=status["finalized_height"] + lag)


@pytest.mark.parametrize(
    ("start_s", "lag", "expected"),
    [(14, 3, set()), (14, 4, {Rule.LAG}), (11.2, 4, {Rule.LAG}), (12.1, 4, {Rule.LAG})],
)
def test_lag_bound_applies_also_just_after_a_reconnection(
    editor: HistoryEditor, start_s: float, lag: int, expected: set[Rule]
) -> None:
    set_lag(editor, start_s, lag)
    assert editor.find_violated_rules() == expected


def test_flags_do_not_excuse_lag(editor: HistoryEditor) -> None:
    set_lag(editor, 14, 4, is_caught_up=False, is_quorum_reachable=False)
    assert editor.find_violated_rules() == {Rule.LAG}


@pytest.mark.parametrize("is_caught_up", [True, False])
def test_rejects_frozen_chain(editor: HistoryEditor, is_caught_up: bool) -> None:
    names = editor.history.node_names
    freeze_nodes(editor, names, 13, is_caught_up=is_caught_up, is_quorum_reachable=False)
    assert Rule.STALL in editor.find_violated_rules()


def test_rejects_fence_without_wipe(editor: HistoryEditor) -> None:
    freeze_nodes(editor, editor.history.node_names, 13, is_fenced=True)
    assert editor.find_violated_rules() >= {Rule.STALL, Rule.UNJUSTIFIED_FENCE}


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_accepts_frozen_chain_without_quorum(editor: HistoryEditor, action: str) -> None:
    freeze_nodes(editor, editor.history.node_names, 13)
    editor.add_fault(13.5, action, ["validator-0", "validator-1", "validator-2"])
    assert editor.find_violated_rules() == set()


def test_rejects_frozen_node(editor: HistoryEditor) -> None:
    freeze_nodes(editor, ["gateway-0"], 13, is_caught_up=False)
    assert editor.find_violated_rules() == {Rule.TRAILING_NODE}


def test_rejects_slow_recovery_after_partition(editor: HistoryEditor) -> None:
    with editor.edit_lines(FAULT_FILE) as faults:
        faults[-2]["time_us"], faults[-1]["time_us"] = map(editor.get_time_us, (6.9, 7))
    for name in editor.history.node_names:
        with editor.edit_lines(f"traces/{name}.jsonl") as trace:
            for event in trace:
                event["time_us"] += 1_500_000 * (event["time_us"] > editor.get_time_us(8))
    assert editor.find_violated_rules() == {Rule.STALL}


def test_rejects_finality_without_quorum(editor: HistoryEditor) -> None:
    with editor.edit_lines(FAULT_FILE) as faults:
        assert faults.pop()["action"] == "heal"
    assert editor.find_violated_rules() == {Rule.FINALITY_WITHOUT_QUORUM}


def test_rejects_node_that_never_starts(editor: HistoryEditor) -> None:
    editor.add_fault(18, "kill", editor.history.node_names)
    editor.add_fault(19, "restart", ["validator-0"])
    for name in editor.history.node_names:
        freeze_nodes(editor, [name], 17)
    with editor.edit_json("manifest.json") as manifest:
        manifest["duration_ms"] = 80_000
    assert editor.find_violated_rules() == {Rule.NO_RECOVERY}


def test_rejects_empty_traces(editor: HistoryEditor) -> None:
    for name in editor.history.node_names:
        with editor.edit_lines(f"traces/{name}.jsonl") as trace:
            trace.clear()
    assert editor.find_violated_rules() == {Rule.STALL}


def test_backward_clock_step_causes_no_violation(editor: HistoryEditor) -> None:
    for name in editor.history.node_names:
        path = editor.directory / f"traces/{name}.jsonl"
        trace = read_json_lines(path)
        for event in trace:
            event["time_us"] -= 2_000_000 * (event["time_us"] > editor.get_time_us(16))
        path.write_text("".join(json.dumps(event) + "\n" for event in trace))
    assert editor.find_violated_rules() == set()
