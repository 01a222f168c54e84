"""Runs clusters on loopback under load and faults, and checks the promises of docs/guarantees.md."""

import argparse
import multiprocessing
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.cluster.release import copy_release
from audit.faults.handoff_matrix import split_handoff_cases
from audit.faults.schedule import SCENARIO_WEIGHTS
from audit.run import RunOptions, audit_cluster


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("bin/audit", description=__doc__)
    add_option = parser.add_argument
    add_option("--build", type=Path, default=Path(__file__).parents[2], help="a checkout or an unpacked distribution")
    add_option("--seed", type=int, default=1, help="the first cluster's seed; the others count up (default: 1)")
    add_option("--faults", type=int, default=8, help="the minimum for all clusters together (default: 8)")
    add_option("--clusters", type=int, default=1, help="clusters in parallel, about 8 cores each (default: 1)")
    add_option("--operators", type=int, choices=(3, 4, 5), help="default: 3 for an odd seed, 5 for an even one")
    add_option("--site-rtt-ms", type=int, default=0, help="run three sites with this round trip (default: no sites)")
    add_option("--rate", type=int, default=1000, help="requests a second for each cluster (default: 1000)")
    add_option("--scenario", action="append", choices=SCENARIO_WEIGHTS, help="only this scenario; repeatable")
    add_option("--rules-version", type=int, help="start with these earlier rules, which the first upgrade raises")
    add_option("--timing", action="store_true", help="also check the time limits of P8 to P10, on an idle machine")
    add_option(
        "--handoff-matrix",
        nargs="?",
        const="",
        metavar="TEXT",
        help="run each fault at each step of a handoff instead, or the cases whose name contains TEXT",
    )
    arguments = parser.parse_args()
    has_sites = arguments.site_rtt_ms > 0
    if arguments.site_rtt_ms < 0 or (not has_sites and "lose_site" in (arguments.scenario or [])):
        parser.error(f"--site-rtt-ms={arguments.site_rtt_ms} must be positive for a run with sites")
    arguments.scenario = arguments.scenario or [name for name in SCENARIO_WEIGHTS if has_sites or name != "lose_site"]
    return arguments


def _format_counts(counts: Counter[str]) -> str:
    return " ".join(f"{name}={count}" for name, count in sorted(counts.items()))


def _stop_clusters(_signal_number: int, _frame: object) -> None:
    for child in multiprocessing.active_children():
        child.terminate()
    sys.exit("The audit was stopped.")


def run_audit() -> int:
    signal.signal(signal.SIGTERM, _stop_clusters)
    arguments, start_s = _parse_arguments(), time.monotonic()
    work_directory = Path(tempfile.mkdtemp(prefix="lucerna-audit-")).resolve()
    release = copy_release(arguments.build.resolve(), work_directory / "release")
    case_groups = (
        [[]] * arguments.clusters if arguments.handoff_matrix is None else split_handoff_cases(arguments.handoff_matrix)
    )
    if not case_groups:
        sys.exit(f"no handoff case has a name that contains text={arguments.handoff_matrix}")
    runs = [
        RunOptions(
            release=release,
            work_directory=work_directory / f"seed-{seed}",
            seed=seed,
            operator_count=arguments.operators or (3 if seed % 2 else 5),
            fault_count=-(-arguments.faults // arguments.clusters),
            scenario_names=arguments.scenario,
            site_round_trip_ms=arguments.site_rtt_ms,
            first_rules_version=arguments.rules_version,
            requests_per_second=arguments.rate,
            checks_timing=arguments.timing,
            handoff_cases=cases,
        )
        for seed, cases in enumerate(case_groups, arguments.seed)
    ]
    with ProcessPoolExecutor(arguments.clusters, multiprocessing.get_context("spawn")) as executor:
        # Queued runs would still start after SIGTERM, so only one batch is submitted at a time.
        batches = [runs[index : index + arguments.clusters] for index in range(0, len(runs), arguments.clusters)]
        reports = [report for batch in batches for report in executor.map(audit_cluster, batch)]
    faults = sum((report.faults for report in reports), Counter[str]())
    counters = sum((report.counters for report in reports), Counter[str]())
    violations = sum((report.violations for report in reports), Counter[str]())
    for line in (line for report in reports for line in report.measurements):
        print(line)
    print(f"faults: {_format_counts(faults)}\ncounts: {_format_counts(counters)}")
    if violations:
        print(f"violations: {_format_counts(violations)}\nThe logs and data are in {work_directory}")
    else:
        shutil.rmtree(work_directory)
    print(
        f"{'FAILED' if violations else 'PASSED'} faults={faults.total()} violations={violations.total()}",
        f"acknowledged={counters['acknowledged']} clusters={len(runs)} duration_s={time.monotonic() - start_s:.0f}",
    )
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(run_audit())
