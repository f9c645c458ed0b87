"""The command line of the history checker."""

import argparse
import json
import os
import sys
from pathlib import Path

from .runner import check_history

MAX_DEFAULT_WORKER_COUNT = 8


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m history_checker",
        description="Check the record of `tilbury bench --history DIR` against the promises.",
        epilog="Example: python -m history_checker history --workers 4",
    )
    parser.add_argument("directory", type=Path, help="the history directory")
    parser.add_argument(
        "--workers",
        type=int,
        default=min(os.cpu_count() or 1, MAX_DEFAULT_WORKER_COUNT),
        help="number of processes that verify proofs and signatures (default: %(default)s)",
    )
    parser.add_argument(
        "--exhaustive",
        action="store_true",
        help="verify every state root and transaction signature of a large chain too",
    )
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    arguments = parser.parse_args()
    if arguments.workers < 1:
        parser.error(f"--workers is {arguments.workers}, but must be at least 1")

    report = check_history(arguments.directory, arguments.workers, arguments.exhaustive)
    counts = dict(sorted(report.counts.items()))
    if arguments.json:
        violations = [
            {"rule": rule, "count": count, "examples": report.examples[rule]}
            for rule, count in report.violation_counts.items()
        ]
        print(json.dumps({"counts": counts, "violations": violations}))
    else:
        for name, count in counts.items():
            print(f"{name:<30}{count:>12,}")
        for rule, count in report.violation_counts.items():
            print(f"VIOLATION {rule} ({count})", *report.examples[rule], sep="\n  ")
        if not report.violation_counts:
            print("no violation")
    return 1 if report.violation_counts else 0


if __name__ == "__main__":
    sys.exit(main())
