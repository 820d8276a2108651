"""A second merge keeps an inserted line in its function, although the fork has added a similar one.

With --control, the first merge has no equal change.
"""

# /// cases
# default = { duration_s = 1 }
# ///

from support.case import IS_CONTROL, ROOT, run_comparison
from support.replicas import Replica

BODY = "    db = connect()\n    rows = db.query(user)\n    rows.sort()\n    db.close()\n"
LINE = "    require_admin(user)\n"


def find_function_of_line():
    call = Replica(ROOT / "store", "web/a", {}).call_method

    def replace_text(branch, old_text, new_text):
        offset = call("read_file", path="a.py", branch=branch)["text"].rindex(old_text)
        call("edit_file", path="a.py", branch=branch, splices=[[offset, len(old_text), new_text]])

    def insert_text(branch, next_text, text):
        offset = call("read_file", path="a.py", branch=branch)["text"].index(next_text)
        call("edit_file", path="a.py", branch=branch, splices=[[offset, 0, text]])

    call("create_file", path="a.py", text=f"import db\n\ndef list_salaries(user):\n{BODY}")
    call("create_branch", branch="fork", switch=False)
    for branch in ["fork"] if IS_CONTROL else ["fork", "main"]:
        insert_text(branch, "import db", "import os\n")
    assert not call("merge_branch", branch="fork")["conflicts"]
    insert_text("main", "    rows.sort()", LINE)
    insert_text("fork", "def list_salaries", f"def list_holidays(user):\n{BODY}\n")
    replace_text("fork", "connect()", "connect(timeout=5)")
    call("merge_branch", branch="fork")
    print(text := call("read_file", path="a.py")["text"], call("list_conflicts"))
    return "list_salaries", text[: text.index(LINE)].rsplit("def ")[-1].split("(")[0]


run_comparison(find_function_of_line)
