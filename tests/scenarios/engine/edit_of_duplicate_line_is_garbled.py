"""Both branches add `import re`, and main merges the fork. The fork changes it to `import
regex`, and main merges it again.

With --control, only the fork adds the line.
"""

from support.case import IS_CONTROL
from support.merges import run_merge_scenario


def write_history(editor):
    for branch in ["fork"] if IS_CONTROL else ["main", "fork"]:
        editor.insert_after(branch, "import os\n", "import re\n")
    editor.merge_branch()
    editor.insert_after("fork", "import re", "gex")
    editor.merge_branch()


def read_text(replica):
    return replica.call_method("read_file", path="a.py")["text"]


run_merge_scenario(write_history, read_text, "import os\nimport regex\nLIMIT = 1\n\nmain()\n")
