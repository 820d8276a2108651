"""`cdg export git BRANCH` commits only the first 1,024 bytes of an LFS file, if the checkout's
own copy is at most that long. Requires git-lfs.
"""

import sys

from support.case import IS_CONTROL, run_check
from support.directories import Directory, create_old_repository

ROW_COUNT = 100000 if "large" in sys.argv else 2000


def export_fork():
    checkout = create_old_repository("checkout")
    checkout.write_file("prices.csv", "item,price\n" + "old,1\n" * (500 if IS_CONTROL else 5))
    checkout.run_shell(
        "git lfs install --local; git lfs track '*.csv'; git add -A; git commit -qm prices"
    )
    checkout.run_shell("cdg init --thread shop/task; cdg fork ../fork")
    fork, text = (
        Directory("fork"),
        "item,price\n" + "".join(f"item_{index},{index}\n" for index in range(ROW_COUNT)),
    )
    fork.write_file("prices.csv", text)
    fork.run_shell("cdg status")
    result = checkout.run_shell("timeout 20 cdg export git fork -b exported", check=False)
    exported_text = checkout.run_shell("git switch -q exported; cat prices.csv", check=False).stdout
    return (
        exported_text == text,
        f"{len(text)} bytes in the exported commit",
        f"exit status {result.returncode} and {len(exported_text)} bytes "
        f"{result.stderr.strip()[:200]}",
    )


run_check(export_fork)
