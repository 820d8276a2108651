"""The memory of a hook, and of `cdg init`, must not grow with the total size of the files.

A shell call downloads files of 4 MB: 25 in one checkout and 250 in another. With `import`, the
first commit has them instead. With --control, the files are ignored.
"""

# /// cases
# hook = { duration_s = 20, failure = 'got \d+ and \d{3,} MiB' }
# import = { duration_s = 30, failure = 'got \d+ and \d{3,} MiB' }
# ///

import os
import shutil
import subprocess
import sys

from support.case import CDG, IS_CONTROL, run_check
from support.conversations import Checkout, Session

FILE_BYTES, FILE_COUNTS, MAX_GROWTH_MIB = 4_000_000, (25, 250), 400


def measure_peak_mib(checkout, arguments, input_text=""):
    process = subprocess.Popen(
        [CDG, *arguments], cwd=checkout.root, env=checkout.variables, stdin=subprocess.PIPE
    )
    process.stdin.write(input_text.encode())
    process.stdin.close()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"cdg {arguments} ended with the wait status {status}"
    return usage.ru_maxrss // 1024


def measure_checkout(file_count):
    checkout = Checkout(f"shop-{file_count}", {".gitignore": "data/\n" if IS_CONTROL else "\n"})

    def download_files():
        for index in range(file_count):
            checkout.write_file(f"data/shard-{index}.bin", os.urandom(FILE_BYTES))

    if "import" in sys.argv:
        download_files()
        checkout.run_shell("git -c core.compression=0 add -A; git commit -qm data --allow-empty")
        peak_mib = measure_peak_mib(checkout, ["init", "--thread", "shop/task"])
    else:
        checkout.run_json("init", "--thread", "shop/task")
        session = Session(checkout)
        session.submit_prompt("Download the data set")
        call = {"tool_name": "Bash", "tool_input": {"command": "make data"}, "tool_use_id": "call"}
        session.send_hook("PreToolUse", **call)
        download_files()
        payload = session.format_payload("PostToolUse", tool_response={}, **call)
        peak_mib = measure_peak_mib(checkout, ["hook", "claude"], payload)
    shutil.rmtree(checkout.root)
    return peak_mib


def check_behavior():
    small_mib, large_mib = map(measure_checkout, FILE_COUNTS)
    return (
        large_mib - small_mib <= MAX_GROWTH_MIB,
        f"at most {MAX_GROWTH_MIB} MiB more memory for 1,000 MB of files than for 100 MB",
        f"{small_mib} and {large_mib} MiB",
    )


run_check(check_behavior)
