"""P1 and P2: every block that anybody calls final is on the recorded chain, and stays final."""

from ..history import History, JsonObject, parse_block_id
from ..protocol.statements import BlockId
from ..report import Report, Rule


class FinalBlocks:
    """The hash of the final block at each height, starting with the recorded chain."""

    def __init__(self, chain_hashes: list[bytes]) -> None:
        self._hashes = dict(enumerate(chain_hashes))
        self._chain_height = len(chain_hashes) - 1

    def check_node_block(self, block: BlockId, origin: str, report: Report) -> None:
        """Nodes run on after the chain's record ends. There they must agree with each other."""
        expected = BlockId(block.height, self._hashes.setdefault(block.height, block.hash))
        if block != expected:
            report.add_violation(Rule.CONFLICTING_BLOCK, f"{origin} has {block}, not {expected}")

    def check_client_block(self, block: BlockId, origin: str, report: Report) -> None:
        if block.height > self._chain_height:
            evidence = f"{origin} accepted {block}, but the chain ends at {self._chain_height}"
            report.add_violation(Rule.LOST_BLOCK, evidence)
        else:
            self.check_node_block(block, origin, report)


def check_node_finality(
    history: History, name: str, trace: list[JsonObject], blocks: FinalBlocks, report: Report
) -> None:
    wipe_times_us = [
        fault["time_us"]
        for fault in history.faults
        if fault["action"] == "wipe" and name in fault["nodes"]
    ]
    durable_height = status_height = started_us = 0
    for event in trace:
        time_us, origin = event["time_us"], f"{name} at {history.format_time(event['time_us'])}"
        match event["event"]:
            case "started":
                block = parse_block_id(event["finalized"])
                blocks.check_node_block(block, origin, report)
                is_wiped = any(started_us < wipe_us <= time_us for wipe_us in wipe_times_us)
                if block.height < durable_height and not is_wiped:
                    evidence = f"{origin} restarted with {block} after storing {durable_height}"
                    report.add_violation(Rule.LOST_BLOCK, evidence)
                durable_height, status_height, started_us = block.height, block.height, time_us
            case "finalized":
                block = parse_block_id(event["block"])
                blocks.check_node_block(block, origin, report)
                report.counts["node_finalization_count"] += 1
                if block.height < durable_height:
                    evidence = f"{origin} finalized {block} after height {durable_height}"
                    report.add_violation(Rule.FALLING_HEIGHT, evidence)
                durable_height = block.height
            case "committed":
                blocks.check_node_block(parse_block_id(event["block"]), origin, report)
            case "status":
                height = event["finalized_height"]
                if height < status_height:
                    evidence = f"{origin} reported finalized_height {height} after {status_height}"
                    report.add_violation(Rule.FALLING_HEIGHT, evidence)
                status_height = height
