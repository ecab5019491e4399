"""Checks a recorded history against the promises of guarantees.md and api.md."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import node_checks
import request_checks
import service_checks
import status_checks
import store_checks
from declared_faults import read_fault_events
from history import Finding, History, read_history

Check = Callable[[History], Iterator[Finding]]
CHECKS: dict[str, Check] = {
    name: function
    for module in (request_checks, status_checks, node_checks, store_checks, service_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
}


def run_checks(history: History, checks: dict[str, Check], allowed_empty_names: list[str]) -> bool:
    """Print the outcomes and the findings, and return whether every check has passed."""
    operations = history.get_operations("sign", *request_checks.KEY_OPERATIONS)
    counts = Counter(f"{o.event['kind']} {o.error_code or 'succeeded'}" for o in operations)
    for outcome, count in sorted(counts.items()):
        print(f"{outcome}: {count} items")
    has_failed = False
    for name, check in checks.items():
        findings = list(check(history))
        violations = [finding.subject for finding in findings if not finding.is_valid]
        print(f"{name}: {len(findings)} observations, {len(violations)} violations")
        for subject in violations[:3]:
            print(f"  {subject}"[:1500])
        if is_empty := not findings and name not in allowed_empty_names:
            print("  expected at least 1 observation; see --allow-empty")
        has_failed |= bool(violations) or is_empty
    return not has_failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains the history files, at any depth")
    parser.add_argument(
        "--allow-empty",
        nargs="+",
        default=[],
        choices=CHECKS,
        metavar="CHECK",
        help="the checks that may have no observations; any other fails without one",
    )
    parser.add_argument("--faults", type=Path, help="the faults that were injected from outside")
    parser.add_argument(
        "--max-recovery-s",
        type=float,
        default=60,
        help="how long a node counts as faulty once it starts after a disk fault in --faults",
    )
    arguments = parser.parse_args()
    history = read_history(arguments.directory)
    if arguments.faults:
        history.events += read_fault_events(
            arguments.faults, arguments.max_recovery_s, history.get_events("ready")
        )
        history.events.sort(key=lambda event: event["end"])
    sys.exit(not run_checks(history, CHECKS, arguments.allow_empty))


if __name__ == "__main__":
    main()
