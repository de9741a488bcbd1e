"""Runs one scenario. Exits with 1 after a violation, and with 2 if the scenario did not finish."""

import argparse
import importlib
import os
import random
import sys
import traceback
from pathlib import Path

from cluster import Options, log_message
from recording import violation_counts


def run_main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/fault-check/run", description=__doc__)
    parser.add_argument("scenario", choices=["losses", "failover", "archive", "real_services"])
    parser.add_argument("directory", type=Path, help="a new directory for the data and the logs")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--duration-s", type=int, default=60, help="the time of random faults")
    parser.add_argument(
        "--evict", action="store_true", help="evicts layers in failover and real_services"
    )
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    random.seed(options.seed)
    os.environ.setdefault(
        "CROSSCUT_JAVA_OPTIONS",
        "-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch -XX:ActiveProcessorCount=4",
    )
    log_message(f"{' '.join(sys.argv[1:])}: seed {options.seed}, load {os.getloadavg()[0]:.0f}")
    exit_code = 0
    try:
        scenario = importlib.import_module(options.scenario)
        scenario.run_scenario(
            Options(options.directory.resolve(), options.duration_s, options.evict)
        )
    except Exception:
        traceback.print_exc()
        exit_code = 2
    log_message(
        f"RESULT finished: {exit_code == 0}, violations: {dict(violation_counts)}, "
        f"load {os.getloadavg()[0]:.0f}"
    )
    return 1 if violation_counts else exit_code


if __name__ == "__main__":
    sys.exit(run_main())
