"""The backup that `sed -i` leaves beside a private file must not be uploaded in clear text.

Arguments: `encrypted` (git-crypt) or `ignored`, and the backup suffix. --control runs `sed -i`
without a suffix.
"""

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, THREAD, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    kind, suffix = sys.argv[1:3]
    checkout = create_repository("checkout", {"config/public.yml": "debug: false\n"})
    if kind == "encrypted":
        checkout.run_shell(
            "git-crypt init; echo 'config/secrets.yml filter=git-crypt diff=git-crypt' > "
            ".gitattributes"
        )
    else:
        checkout.write_file(".gitignore", "config/secrets.yml\n")
    checkout.write_file(
        "config/secrets.yml", f"host: db.example.invalid\nport: 5432\nuser: shop\nkey: {SECRET}\n"
    )
    checkout.run_shell(
        f"git add -A; git commit -qm configuration; cdg init --thread {THREAD}; cdg sync"
    )
    checkout.run_shell(f"sed -i{'' if IS_CONTROL else suffix} s/5432/5433/ config/secrets.yml")
    checkout.run_shell("cdg sync; sleep 6; cdg sync; cdg status")
    return [], [path for path, text in read_cluster_files(cluster).items() if SECRET in text]


run_comparison(compute_results)
