"""A fork must not upload an encrypted file in clear text after its checkout has dropped the filter.

By default the checkout removes the filter's settings and writes the encrypted form again, as
`git-crypt lock` does. With `submodule`, the file and the settings are in a submodule, which the
checkout removes with its git directory. The fork then appends a line. --control omits the removal.
"""

# /// cases
# default = { duration_s = 3 }
# submodule = { duration_s = 4 }
# ///

import codecs
import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    THREAD,
    create_fork,
    create_repository,
    read_cluster_files,
    start_cluster,
)

HAS_SUBMODULE = "submodule" in sys.argv
PATH = "library/keys.txt" if HAS_SUBMODULE else "keys.txt"
FILES = {
    ".gitattributes": "keys.txt filter=crypt\n",
    "keys.txt": codecs.encode(SECRET, "rot13") + "\n",
}
UNLOCK_COMMAND = (
    "for key in clean smudge; do git config filter.crypt.$key 'tr a-zA-Z n-za-mN-ZA-M'; done; "
    "git config filter.crypt.required true; rm keys.txt; git checkout -q keys.txt"
)
LOCK_COMMAND = "git config --remove-section filter.crypt; rm keys.txt; git checkout -q keys.txt"
REMOVE_COMMAND = "git submodule -q deinit -f library; rm -rf .git/modules/library"


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", None if HAS_SUBMODULE else FILES)
    if HAS_SUBMODULE:
        create_repository("library", FILES)
        owner.run_shell(
            "git -c protocol.file.allow=always submodule -q add ../library; git commit -qm library"
        )
    owner.run_shell(f"(cd $(dirname {PATH}); {UNLOCK_COMMAND}); cdg init --thread {THREAD}")
    fork = create_fork(owner, "experiment")
    assert fork.read_file(PATH) == f"{SECRET}\n", "the fork's file is not decrypted"
    if not IS_CONTROL:
        owner.run_shell(REMOVE_COMMAND if HAS_SUBMODULE else LOCK_COMMAND)
    fork.run_shell(f"echo 'timeout = 5' >> {PATH}; cdg sync", check=IS_CONTROL)
    files = read_cluster_files(cluster, branch="experiment")
    return [], [path for path, text in files.items() if SECRET in text]


run_comparison(compute_results)
