"""`cdg redact --path` resolves its argument relative to the current directory.

The checkout has config.py and service/config.py. The command runs in service/ and names config.py.
The control runs it in the root, and names service/config.py.

uncommitted: both files are new, so git cannot restore the file in the root.
"""

# /// cases
# default = { duration_s = 3, failure = 'got ..root_file_on_disk.: .\*+.*is_secret_served.: True' }
# uncommitted.duration_s = 3
# uncommitted.failure = 'got ..root_file_on_disk.: .\*+.*is_secret_served.: True'
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_repository,
    read_cluster_files,
    start_cluster,
)

FILES = {"config.py": "RETRY_COUNT = 3\n", "service/config.py": f"VALUE = '{SECRET}'\n"}


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {} if "uncommitted" in sys.argv else FILES)
    checkout.run_shell(f"cdg init --thread {THREAD}")
    if "uncommitted" in sys.argv:
        for path, text in FILES.items():
            checkout.write_file(path, text)
    checkout.run_shell("cdg sync")
    if IS_CONTROL:
        checkout.run_shell("cdg redact --path service/config.py")
    else:
        checkout.run_shell("cd service; cdg redact --path config.py")
    files = read_cluster_files(cluster)
    return {
        "root_file_on_disk": FILES["config.py"],
        "root_file_in_thread": FILES["config.py"],
        "is_secret_served": False,
    }, {
        "root_file_on_disk": checkout.read_file("config.py"),
        "root_file_in_thread": files["config.py"],
        "is_secret_served": SECRET in files["service/config.py"],
    }


run_comparison(compute_results)
