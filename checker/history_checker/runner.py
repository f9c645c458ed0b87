"""Runs all checks. The replay is sequential, and worker processes verify signatures beside it."""

import gc
import struct
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path

from .checks.chain import Outcomes, check_chain_proofs, replay_chain, verify_transaction_signatures
from .checks.finality import FinalBlocks, check_node_finality
from .checks.fleet import check_fleet
from .checks.liveness import LivenessMonitor
from .checks.payers import check_payers
from .checks.releases import check_consumer, check_fleet_completeness
from .checks.votes import SignedStatements, verify_trace_signatures
from .history import History, RecordKind
from .protocol.blocks import read_header
from .protocol.encoding import InvalidDataError, Reader
from .report import Report, Rule

# Up to this size, about 200,000 transfers, every state root and transaction signature is verified.
EXHAUSTIVE_CHAIN_BYTES = 32 << 20


def check_history(directory: Path, worker_count: int, is_exhaustive: bool = False) -> Report:
    """Check the history in `directory`. `is_exhaustive` turns off sampling for a large chain."""
    report = Report()
    # The checks allocate millions of objects without cycles, which the collector would rescan.
    gc.disable()
    try:
        with ProcessPoolExecutor(worker_count) as pool:
            _run_checks(History(directory), pool, worker_count, is_exhaustive, report)
    except (InvalidDataError, OSError, KeyError, ValueError, struct.error) as error:
        report.add_violation(Rule.INVALID_HISTORY, f"{type(error).__name__}: {error}")
    finally:
        gc.enable()
    return report


def _run_checks(
    history: History, pool: Executor, worker_count: int, is_exhaustive: bool, report: Report
) -> None:
    directory, workers = history.directory, range(worker_count)
    hashes, chain_bytes = [history.genesis.header.hash], 0
    for contents in history.read_chain_records(RecordKind.BLOCK):
        hashes.append(read_header(Reader(contents)).hash)
        chain_bytes += len(contents)
    stride = 1 if is_exhaustive else 1 + chain_bytes // EXHAUSTIVE_CHAIN_BYTES
    fleet_tasks = [
        pool.submit(check_fleet, directory, index, worker_count, FinalBlocks(hashes))
        for index in workers
    ]
    signature_tasks = [
        pool.submit(verify_transaction_signatures, directory, index, worker_count, 1 / stride)
        for index in workers
    ]

    blocks, statements = FinalBlocks(hashes), SignedStatements()
    traces = {name: history.read_trace(name) for name in history.node_names}
    for name, trace in traces.items():
        check_node_finality(history, name, trace, blocks, report)
        statements.add_trace(trace)
    items, chain_id = list(statements.trace_signatures.items()), history.genesis.chain_id
    signature_tasks += [
        pool.submit(verify_trace_signatures, chain_id, items[index::worker_count])
        for index in workers
    ]

    consumers = map(history.read_consumer, history.consumer_names)
    outcomes = Outcomes({bytes.fromhex(consumer["address"]) for consumer in consumers})
    # A wrong state persists, so the last state root covers the blocks between the samples too.
    state_root_heights = range(len(hashes) - 1, 0, -(stride**2))
    ledger = replay_chain(history, state_root_heights, outcomes, statements, report)
    if ledger is not None:
        check_chain_proofs(history, ledger, blocks, statements, report)
        check_payers(history, outcomes, report)
        for name in history.consumer_names:
            check_consumer(history, name, outcomes, report)
        LivenessMonitor(history, ledger.sets, report).check_traces(traces)

    fleet_results = [task.result() for task in fleet_tasks]
    for result in fleet_results:
        report.merge_report(result.report)
    certificates = {item for result in fleet_results for item in result.certificates}
    for statement, signers in certificates:
        report.counts[f"{type(statement).__name__.lower()}_certificate_count"] += 1
        statements.add_statement(statement, signers)
    last_sequences = [item for result in fleet_results for item in result.last_sequences]
    check_fleet_completeness(history, last_sequences, outcomes, report)
    statements.check_conflicts(report)
    for task in signature_tasks:
        report.merge_report(task.result())
