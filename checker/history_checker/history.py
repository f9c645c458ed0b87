"""Reads a history directory, as docs/contributing/history-format.md specifies it."""

import json
from collections.abc import Iterator
from contextlib import suppress
from enum import IntEnum
from itertools import pairwise
from pathlib import Path
from typing import Any

from .protocol.blocks import Block, read_block
from .protocol.encoding import InvalidDataError, Reader, decode, encode_u16, require
from .protocol.genesis import decode_genesis
from .protocol.statements import BlockId

FORMAT_VERSION = 1

JsonObject = dict[str, Any]


class RecordKind(IntEnum):
    SUBMITTED = 0
    REFUSED = 1
    REPORTED_FINAL = 2
    VERIFIED = 3
    BLOCK = 4
    PROOF = 5
    ANCHORED = 6


def read_records(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the kind and the encoded fields of each record in the file at `path`."""
    with path.open("rb") as file:
        require(file.read(2) == encode_u16(FORMAT_VERSION), f"{path} has an unknown format version")
        while prefix := file.read(4):
            length = int.from_bytes(prefix, "little")
            record = file.read(length)
            if not 0 < length == len(record):
                raise InvalidDataError(f"{path} ends within a record")
            yield record[0], record[1:]


def read_json_lines(path: Path) -> list[JsonObject]:
    objects = []
    for line in path.read_bytes().splitlines():
        with suppress(ValueError):  # SIGKILL can truncate a line.
            objects.append(json.loads(line))
    return objects


def parse_block_id(value: JsonObject) -> BlockId:
    return BlockId(value["height"], bytes.fromhex(value["hash"]))


def decode_block_contents(contents: bytes) -> tuple[Block, list[bytes]]:
    return decode(contents, lambda r: (read_block(r), r.read_list(Reader.read_bytes)))


class History:
    """The manifest, the genesis and the faults of a run, and access to its other files."""

    def __init__(self, directory: Path) -> None:
        manifest = json.loads((directory / "manifest.json").read_bytes())
        version = manifest["format_version"]
        require(version == FORMAT_VERSION, f"manifest.json has format_version {version}")
        self.directory = directory
        self.genesis = decode_genesis((directory / "genesis.bin").read_bytes())
        require(
            manifest["chain_id"] == self.genesis.chain_id.hex(),
            "chain_id in manifest.json is not the hash of genesis.bin",
        )
        self.seed: int = manifest["seed"]
        self.start_time_us: int = manifest["start_time_us"]
        self.end_time_us: int = self.start_time_us + 1000 * manifest["duration_ms"]
        self.accepts_commit_certificates: bool = manifest["finality"] == "commit"
        self.vote_delay_ms: int = manifest["vote_delay_ms"]
        self.node_names: list[str] = manifest["nodes"]
        self.consumer_names: list[str] = manifest["consumers"]
        addresses = manifest.get("terminal_addresses")
        self.terminal_addresses = None if addresses is None else set(map(bytes.fromhex, addresses))
        self.load_paths, self.fleet_paths = (
            [directory / f"{part}-{i}.records" for i in range(manifest[f"{part}_shard_count"])]
            for part in ("load", "fleet")
        )
        fault_paths = sorted(directory.glob("*faults.jsonl"))
        faults = (fault for path in fault_paths for fault in read_json_lines(path))
        self.faults = sorted(faults, key=lambda fault: fault["time_us"])

    def format_time(self, time_us: int) -> str:
        """Return `time_us` relative to the start of the measurement."""
        return f"{(time_us - self.start_time_us) / 1e6:.3f} s"

    def read_chain_records(self, expected_kind: RecordKind) -> Iterator[bytes]:
        """Yield the content of each `Block` or `Proof` record."""
        for path in sorted(self.directory.glob("nodes-*.records")):
            for kind, fields in read_records(path):
                if kind == expected_kind:
                    yield decode(fields, Reader.read_bytes)

    def read_trace(self, node_name: str) -> list[JsonObject]:
        """The times rise strictly, so they keep the order after a backward step of the clock."""
        trace = read_json_lines(self.directory / "traces" / f"{node_name}.jsonl")
        for previous, event in pairwise(trace):
            event["time_us"] = max(event["time_us"], previous["time_us"] + 1)
        return trace

    def read_consumer(self, name: str) -> JsonObject:
        consumer: JsonObject = json.loads((self.directory / f"consumers/{name}.json").read_bytes())
        return consumer
