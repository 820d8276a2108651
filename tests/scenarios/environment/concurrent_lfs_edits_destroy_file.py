"""Two concurrent writes of an LFS image are merged as pointer text, which replaces the image on
disk. Requires git-lfs.
"""

import os

from support.case import IS_CONTROL, ROOT, run_check
from support.directories import create_old_repository


def merge_images():
    checkout = create_old_repository("checkout")
    base, own, other = (b"\x89PNG\0" + os.urandom(length) for length in (5000, 6000, 7000))
    (checkout.root / "logo.png").write_bytes(base)
    if not IS_CONTROL:
        checkout.run_shell("git lfs install --local; git lfs track '*.png'")
    checkout.run_shell(
        "git add -A; git commit -qm logo; cdg init --thread shop/task; cdg fork ../fork"
    )
    (checkout.root / "logo.png").write_bytes(own)
    (ROOT / "fork/logo.png").write_bytes(other)
    assert "CONFLICT" in checkout.run_shell("cdg merge fork 2>&1", check=False).stdout
    content = (checkout.root / "logo.png").read_bytes()
    return (
        content in (own, other),
        "one side's image, with a conflict",
        f"{len(content)} bytes that end in {content[-15:]!r}",
    )


run_check(merge_images)
