"""A file that is moved out of an ignored directory stays local, also if an editor then saves it.

`sed -i` saves it under a new inode before the next scan. The control writes the same change in
place.

later: the file is created in a subdirectory after the first scan, and gets another name.
build: an ignored file is removed instead, so an unrelated new file must be recorded.
"""

# /// cases
# default = { duration_s = 5 }
# later = { duration_s = 5 }
# build = { duration_s = 5 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout", {".gitignore": "private/\n"})
    checkout.write_file("private/credentials.json", f'["{SECRET}", "staging"]\n')
    checkout.write_file("private/notes.txt", "notes\n")
    checkout.run_shell(f"sleep 2; cdg init --thread {THREAD}; cdg sync; sleep 1")
    if "build" in sys.argv:
        checkout.run_shell("rm private/credentials.json; echo 'RATE = 7' > tax.py; cdg sync")
        return "RATE = 7\n", read_cluster_files(cluster).get("tax.py")
    source = "private/credentials.json"
    if "later" in sys.argv:
        source = "private/keys/account.json"
        checkout.write_file(source, checkout.read_file("private/credentials.json"))
        checkout.run_shell("sleep 1; cdg sync")
    checkout.run_shell(f"mv {source} credentials.json")
    if IS_CONTROL:
        checkout.replace_text("credentials.json", "staging", "production")
    else:
        checkout.run_shell("sed -i s/staging/production/ credentials.json")
    checkout.run_shell("cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
