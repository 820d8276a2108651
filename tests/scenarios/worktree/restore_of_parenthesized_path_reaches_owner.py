"""An agent's `git restore -SW` in a guest must not remove the owner's file.

--control omits the parentheses.
"""

# /// cases
# default = { duration_s = 3 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    path = "auth/page.tsx" if IS_CONTROL else "(auth)/page.tsx"
    owner, guest = create_shared_checkouts()
    guest.write_file(f"app/{path}", "export default page\n")
    guest.run_shell("git add -A")
    sync_directories(guest, owner)
    guest.send_hook("UserPromptSubmit", prompt="Discard the page")
    guest.run_shell_call(f'git -C app restore -SW "{path}"')
    sync_directories(guest, owner)
    return True, (owner.root / "app" / path).exists()


run_comparison(compute_results)
