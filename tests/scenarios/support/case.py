"""The parameters of a case, and the report of its result to `scripts/test-scenarios`."""

import os
import shutil
import subprocess
import sys
import time
import traceback
from pathlib import Path

# The scenarios mount file systems and change routes, so they need the runner's namespaces.
if "SCENARIO_DIRECTORY" not in os.environ:
    sys.exit("SCENARIO_DIRECTORY is not set: use scripts/test-scenarios")
ROOT = Path(os.environ["SCENARIO_DIRECTORY"])
BINARIES = {
    release: f"{os.environ['SCENARIO_BINARIES']}/{release}/cdg"
    for release in ("0.1", "0.2", "0.3", "0.3.1", "0.4", "current")
}
CDG = BINARIES["current"]
IS_CONTROL = "--control" in sys.argv  # Omits the trigger, so that the case must pass.


def find_binary():
    """Return the path of the `cdg` that `select_release` has selected."""
    return shutil.which("cdg")


def require_trigger(condition, message):
    """Make the runner start the case again unless `condition`, which depends on a race, holds."""
    if not condition:
        print(f"\nMISSED: {message}", flush=True)
        os._exit(3)


def run_check(check_behavior, *arguments):
    """`check_behavior` returns (is_correct, expected, actual).

    Exit with 0 if is_correct, 1 if not, and 2 if it raises. All child processes end with the PID
    namespace.
    """
    try:
        is_correct, expected, actual = check_behavior(*arguments)
    except Exception:
        traceback.print_exc()
        os._exit(2)
    summary = f"{'PASS' if is_correct else 'FAIL'}: expected {expected}; got {actual}"
    print("\n" + summary.replace(f"{ROOT}/", "").replace("\n", " "), flush=True)
    os._exit(0 if is_correct else 1)


def run_comparison(compute_results, *arguments):
    """`compute_results` returns (expected, actual), which must be equal."""

    def compare_results():
        expected, actual = compute_results(*arguments)
        return expected == actual, repr(expected), repr(actual)

    run_check(compare_results)


def wait_until(probe, timeout_s=30, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := probe()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def run_checked(*arguments, **options):
    return subprocess.run(
        list(map(str, arguments)), check=True, capture_output=True, text=True, **options
    ).stdout


def list_files_containing(directory, text):
    return subprocess.run(
        ["grep", "-rlaF", "-D", "skip", text, str(directory)], capture_output=True, text=True
    ).stdout.split()
