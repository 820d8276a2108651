"""A shell call that writes a file outside the thread must not upload that file's content.

The call selects its directory by a parameter: `workdir` of OpenCode, or `dir_path` of Gemini CLI.
--control selects the same directory with `cd`.
"""

# /// cases
# gemini = { duration_s = 3 }
# opencode = { duration_s = 3 }
# ///

import sys

from support.agent_sessions import AgentSession, list_uploaded_copies
from support.case import IS_CONTROL, ROOT, run_comparison
from support.directories import SECRET, THREAD, create_old_repository, start_cluster


def compute_results():
    cluster, checkout = start_cluster(), create_old_repository("shop")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    (ROOT / "private").mkdir()
    session = AgentSession(checkout, sys.argv[1])
    session.send_event("prompt", text="Install the license")
    session.run_shell_call(f"echo '{SECRET}' > license", ROOT / "private", uses_cd=IS_CONTROL)
    session.end_session()
    assert (ROOT / "private/license").read_text() == f"{SECRET}\n"
    return [], list_uploaded_copies(checkout, cluster, THREAD)


run_comparison(compute_results)
