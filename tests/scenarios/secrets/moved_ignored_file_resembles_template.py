"""An ignored file must stay local after a move and a save, although a recorded template has all its
text except the password.

renamed: it gets another name.
removed: the same command also removes the template.
namesake: it keeps the name of the removed template.
young: as namesake, and the only scan that saw it ran right after its creation.
large: as renamed, and the password follows 100 KB of the template.
With --control, the edit is in place.
"""

# /// cases
# renamed = { duration_s = 4 }
# removed = { duration_s = 4 }
# namesake = { duration_s = 4 }
# young = { duration_s = 2 }
# large = { duration_s = 4 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

PASSWORD = "x7Qp"


def compute_results():
    case, cluster = sys.argv[1], start_cluster()
    line_count = 5000 if case == "large" else 100
    template = "".join(f"option_{index} = {index * 7919}\n" for index in range(line_count))
    template += "stage = test\nuser = deploy\npassword = "
    files = {".gitignore": "private/\n", "app.ini": f"{template}\n", "config/README": "settings\n"}
    checkout = create_repository("checkout", files)
    checkout.run_shell(f"mkdir private; cdg init --thread {THREAD}")
    checkout.write_file("private/app.ini", f"{template}{PASSWORD}\n")
    checkout.run_shell("cdg sync" if case == "young" else "sleep 2; cdg sync")
    path = "config/app.ini" if case in ("namesake", "young") else "config/live.ini"
    removal = "true" if case in ("renamed", "large") else "rm app.ini"
    checkout.run_shell(f"{removal}; mv private/app.ini {path}")
    if IS_CONTROL:
        checkout.replace_text(path, "= test", "= live")
    else:
        checkout.run_shell(f"sed -i 's/= test/= live/' {path}")
    checkout.run_shell("cdg sync")
    return [], [path for path, text in read_cluster_files(cluster).items() if PASSWORD in text]


run_comparison(compute_results)
