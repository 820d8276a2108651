"""A thread starts in a sparse, blobless clone. A clean full clone that joins records every other
file as its user's new file.
"""

from support.case import IS_CONTROL, run_check
from support.directories import SOURCE_TEXT, clone_repository, create_old_repository, start_cluster


def join_thread():
    start_cluster()
    source = create_old_repository(
        "source",
        {
            "web/page.py": "TITLE = 'Shop'\n",
            "billing/invoice.py": SOURCE_TEXT.replace("value", "amount"),
        },
    )
    owner = clone_repository(
        source, "owner", "--sparse" + ("" if IS_CONTROL else " --filter=blob:none")
    )
    guest = clone_repository(source, "guest")
    owner.run_shell("git sparse-checkout set web; cdg init --thread shop/task; cdg sync")
    guest.run_shell("cdg clone shop/task .; cdg sync")
    patch_line_count = guest.run_shell("cdg diff").stdout.count("\n")
    owner.run_shell("cdg sync")
    is_sparse = owner.read_file("billing/invoice.py") is None
    status = guest.run_shell(
        "echo 'fee = 1' >> billing/invoice.py; cdg export git", check=False
    ).returncode
    return (
        (patch_line_count, is_sparse, status) == (0, True, 0),
        "joining records no edit, the owner stays sparse, and a one-line edit exports",
        f"a patch of {patch_line_count} lines, owner is sparse={is_sparse}, export exit status "
        f"{status}",
    )


run_check(join_thread)
