"""If .gitattributes is outside a sparse checkout, a remote change is written without the smudge
filter. The next edit is encrypted twice.
"""

from support.case import IS_CONTROL, run_check
from support.directories import clone_repository, create_old_repository, start_cluster


def edit_filtered_file():
    start_cluster()
    owner = create_old_repository("owner")
    owner.run_shell(
        "git config --global filter.cipher.clean 'tr a-z b-za'; git config --global "
        "filter.cipher.smudge 'tr b-za a-z'"
    )
    owner.write_file("config/keys.secret", "first\n")
    owner.run_shell(
        "echo '*.secret filter=cipher' > .gitattributes; git add -A; git commit -qm keys; cdg "
        "init --thread shop/task; cdg sync"
    )
    guest = clone_repository(owner, "guest")
    guest.run_shell(
        "git sparse-checkout set --no-cone /config/ "
        f"{'/.gitattributes' if IS_CONTROL else ''}; cdg clone shop/task ."
    )
    owner.run_shell("echo second >> config/keys.secret; cdg sync")
    guest.run_shell("cdg sync")
    texts = [guest.read_file("config/keys.secret")]
    guest.run_shell("echo third >> config/keys.secret; cdg sync")
    owner.run_shell("cdg sync")
    texts.append(owner.read_file("config/keys.secret"))
    expected = ["first\nsecond\n", "first\nsecond\nthird\n"]
    return texts == expected, f"the guest's and then the owner's file {expected}", texts


run_check(edit_filtered_file)
