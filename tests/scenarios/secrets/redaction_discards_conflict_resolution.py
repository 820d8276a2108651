"""Alice has saved a partial resolution between conflict markers. A teammate redacts an unrelated
prompt. Her next sync must keep her text. --control syncs the prompt without redacting it.
"""

from support.case import IS_CONTROL, ROOT, list_files_containing, run_comparison
from support.local_cluster import Cluster
from support.user_checkouts import Checkout

SECRET, LINE = "Qm7xT2pLw9Rk4ZsB", "validate_limit(LIMIT)\n"


def compute_results():
    cluster = Cluster(node_count=1)
    alice = Checkout("alice", cluster.variables, {"main.py": "import os\nLIMIT = 1\nrun()\n"})
    bob = Checkout("bob", cluster.variables, origin=alice)
    alice.run_cdg("init", "--thread", "shop/limit")
    alice.run_cdg("sync")
    bob.run_cdg("clone", "shop/limit", ".")
    alice.run_cdg("fork", "../task")
    (ROOT / "task/main.py").write_text("import os\nLIMIT = 2\nrun()\n")
    alice.write_file("main.py", "import os\nLIMIT = 3\nrun()\n")
    alice.run_cdg("merge", "task", "--markers", check=False)
    alice.write_file(
        "main.py", alice.read_file("main.py").replace("LIMIT = 3\n", "LIMIT = 3\n" + LINE)
    )
    alice.run_cdg("sync")
    assert "<<<<<<<" in alice.read_file("main.py") and LINE in alice.read_file("main.py")
    bob.send_hook("UserPromptSubmit", prompt=f"Log in with {SECRET}")
    bob.run_cdg(*(["sync"] if IS_CONTROL else ["redact", "--text", SECRET]))
    print(alice.run_cdg("sync", check=False).stdout, repr(alice.read_file("main.py")))
    print("files that hold the line:", len(list_files_containing(ROOT, LINE.strip())))
    return {"has_saved_line": True}, {"has_saved_line": LINE in alice.read_file("main.py")}


run_comparison(compute_results)
