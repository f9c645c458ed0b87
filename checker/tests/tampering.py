"""Edits the files of a history."""

import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from history_checker.history import History, JsonObject, read_json_lines, read_records
from history_checker.protocol.encoding import encode_u16, encode_u32
from history_checker.report import Rule
from history_checker.runner import check_history

CHAIN_FILE = "nodes-127.0.0.1.records"
FAULT_FILE = "nodes-127.0.0.1.faults.jsonl"


class HistoryEditor:
    """Each `edit_*` yields a file's parsed content, and writes the modified content back."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.history = History(directory)

    def get_time_us(self, offset_s: float) -> int:
        return self.history.start_time_us + int(offset_s * 1e6)

    def find_violated_rules(self) -> set[Rule]:
        return set(check_history(self.directory, worker_count=1).violation_counts)

    @contextmanager
    def edit_records(self, name: str) -> Iterator[list[bytearray]]:
        """Each record starts with its kind."""
        path = self.directory / name
        records = [bytearray([kind]) + fields for kind, fields in read_records(path)]
        yield records
        path.write_bytes(encode_u16(1) + b"".join(encode_u32(len(r)) + r for r in records))

    @contextmanager
    def edit_json(self, name: str) -> Iterator[JsonObject]:
        path = self.directory / name
        value = json.loads(path.read_bytes())
        yield value
        path.write_text(json.dumps(value))

    @contextmanager
    def edit_lines(self, name: str) -> Iterator[list[JsonObject]]:
        path = self.directory / name
        lines = read_json_lines(path)
        yield lines
        lines.sort(key=lambda line: line["time_us"])
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))

    def select_events(
        self, trace: list[JsonObject], kind: str, start_s: float, end_s: float
    ) -> list[JsonObject]:
        times_us = range(self.get_time_us(start_s), self.get_time_us(end_s))
        events = [
            event for event in trace if event["event"] == kind and event["time_us"] in times_us
        ]
        assert events, f"no {kind} event from {start_s} s to {end_s} s"
        return events

    def add_fault(self, offset_s: float, action: str, nodes: list[str]) -> None:
        with self.edit_lines(FAULT_FILE) as faults:
            faults.append({"time_us": self.get_time_us(offset_s), "action": action, "nodes": nodes})
