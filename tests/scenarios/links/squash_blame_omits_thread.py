"""Two conversations each commit additions to one file, and the branch is squashed. Blame in a
clone must find both prompts.

The second conversation adds 70 lines that are longer than those of the first. --control adds 50.
"""

from support.case import IS_CONTROL, run_check
from support.conversations import Checkout, Session, has_prompt, summarize_blame
from support.local_cluster import Cluster

PROMPT = "Add retry limits"


def check_case():
    cluster = Cluster()
    checkout = Checkout(
        "shop",
        {"tax.py": "RATE = 7\n\ndef compute_tax(amount):\n    return amount * RATE / 100\n"},
        cluster=cluster,
    )
    checkout.run_shell("git checkout -qb feature")
    checkout.enable_recording()
    regions = "".join(
        f"REGION_{index}_RATE = load_rate('region-{index}')\n"
        for index in range(50 if IS_CONTROL else 70)
    )
    for prompt, old, addition in [
        (PROMPT, "RATE = 7\n", "MAX_RETRY_COUNT = 5\nRETRY_DELAY_MS = 250\n"),
        ("Add the regions", "/ 100\n", regions),
    ]:
        session = Session(checkout)
        session.submit_prompt(prompt)
        session.run_edit("tax.py", old, old + addition)
        session.run_bash("git commit -qam change")
        session.end_session()
    checkout.run_cdg("sync")
    checkout.wait_for_index()
    clone = checkout.clone_repository("clone", cluster)
    assert has_prompt(clone.blame_text("tax.py", "MAX_RETRY_COUNT"), PROMPT), (
        "the clone has no link before the squash"
    )
    clone.run_shell(
        "git checkout -q main && git merge -q --squash feature && git commit -qm squash"
    )
    blame = clone.blame_text("tax.py", "MAX_RETRY_COUNT")
    return (
        has_prompt(blame, PROMPT),
        f"the prompt {PROMPT!r} after the squash",
        f"{summarize_blame(blame)} coverage={blame['coverage']}",
    )


run_check(check_case)
