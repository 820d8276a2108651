"""Of two `cdg merge` commands in one directory whose forks conflict, one must exit with status
1.
"""

import subprocess

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, THREAD, create_repository
from support.local_cluster import start_process


def check_merges():
    for attempt_index in range(8):
        parent = create_repository(
            f"{attempt_index}/parent",
            {"VERSION": "2.4.0\n"} | {f"module_{index}.py": SOURCE_TEXT for index in range(200)},
        )
        parent.run_shell(f"cdg init --thread {THREAD}; cdg fork ../major; cdg fork ../patch")
        parent.run_shell("echo 3.0.0 > ../major/VERSION; echo 2.4.1 > ../patch/VERSION")
        parent.run_shell(
            "sed -i 1s/value/first/ *.py; sed -i 10s/value/second/ ../major/*.py; sed -i "
            "20s/value/third/ ../patch/*.py"
        )
        parent.run_shell("cdg status; cd ../major; cdg status; cd ../patch; cdg status")
        merges = []
        for branch in ("major", "patch"):
            merges.append(start_process(["merge", branch], cwd=parent.root, stdout=subprocess.PIPE))
            if IS_CONTROL:
                merges[-1].wait()
        outputs = [merge.communicate()[0] for merge in merges]
        if all(merge.returncode == 0 for merge in merges):
            return (
                False,
                "one exit status 1",
                f"both 0 at attempt {attempt_index}, VERSION {parent.read_file('VERSION')!r}, "
                f"{outputs}",
            )
    return True, "one exit status 1", "that in 8 attempts"


run_check(check_merges)
