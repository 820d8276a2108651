"""An untracked file that was created while recording was disabled must stay local.

After `cdg disable`, a private untracked file is created. After `cdg enable`, the first prompt
records it in the old thread and in the new one, which it predates, and uploads both. --control
omits the earlier conversation.
"""

# /// cases
# default = { duration_s = 5 }
# ///

from support.case import IS_CONTROL, run_comparison
from support.directories import SECRET, create_repository, read_cluster_files, start_cluster


def compute_results():
    cluster = start_cluster()
    checkout = create_repository("checkout")

    def run_conversation(session):
        checkout.send_hook("UserPromptSubmit", session_id=session, prompt="Explain app.py")
        checkout.send_hook("SessionEnd", session_id=session)
        checkout.run_shell("cdg sync")

    checkout.run_shell("cdg enable --project shop")
    if not IS_CONTROL:
        run_conversation("first")
    checkout.run_shell("cdg disable; sleep 2")
    checkout.write_file("customers.csv", SECRET)
    checkout.run_shell("cdg enable --project shop")
    run_conversation("second")
    return ["app.py"], sorted(
        read_cluster_files(cluster, checkout.read_json("cdg status")["thread"])
    )


run_comparison(compute_results)
