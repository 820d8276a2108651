"""`mv` of a directory must also move its tracked files that an ignore rule matches.

The control uses `git mv`.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    clone_repository,
    create_old_repository,
    start_cluster,
    sync_directories,
)


def compute_results():
    start_cluster()
    owner = create_old_repository(
        "owner",
        {
            ".gitignore": "*.log\n",
            "web/index.js": "export const index = 1;\n",
            "web/.env.test": "API_URL=http://localhost\n",
            "web/fixture.log": "GET /index 200\n",
        },
    )
    guest = clone_repository(owner, "guest")
    owner.run_shell("cdg init --thread shop/task; cdg sync")
    guest.run_shell("cdg clone shop/task .")
    owner.run_shell("git mv web frontend" if IS_CONTROL else "mv web frontend")
    sync_directories(owner, guest)
    result = owner.run_shell("cdg status; cdg export git -b export")
    print(result.stdout, result.stderr)
    names, guest_names = (
        directory.run_shell("ls -A frontend").stdout.split() for directory in (owner, guest)
    )
    exported_names = owner.run_shell("git ls-tree --name-only export:frontend").stdout.split()
    return {"guest": names, "export": names}, {"guest": guest_names, "export": exported_names}


run_comparison(compute_results)
