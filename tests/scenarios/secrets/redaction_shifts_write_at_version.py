"""A write at a version must mean what it meant at that version, in every unit.

A client reads a file, and edits it at that version with UTF-8 offsets, in a new process. In
between, text that is not ASCII is redacted. With --control the redacted text is ASCII. With
the argument `0.3`, that release redacts it.
"""

# /// cases
# default = { duration_s = 1 }
# "0.3" = { duration_s = 1, needs = ["0.3"] }
# ///

import subprocess
import sys

from support.case import BINARIES, IS_CONTROL, ROOT, run_check
from support.stores import get_outcome, open_replica

SECRET = "Geheimnis-fuer-Joerg" if IS_CONTROL else "Geheimnis-für-Jörg"
SUFFIX = "limit = 100\nretries = 3\n"


def check_promise():
    with open_replica("store") as replica:
        replica.call_method("create_file", path="a.py", text=f'password = "{SECRET}"\n{SUFFIX}')
        read = replica.call_method("read_file", path="a.py")
    binary = BINARIES["0.3" if "0.3" in sys.argv else "current"]
    command = [binary, "redact", "--store", ROOT / "store", "--text", SECRET]
    result = subprocess.run(command, capture_output=True, text=True)
    with open_replica("store") as replica:
        assert "*" in replica.call_method("read_file", path="a.py")["text"], result.stderr
        splice = [read["text"].encode().index(b"100"), 3, "250"]
        parameters = {"path": "a.py", "version": read["version"], "unit": "utf8"}
        outcome = get_outcome(replica.call_method, "edit_file", splices=[splice], **parameters)
        suffix = replica.call_method("read_file", path="a.py")["text"].split("\n", 1)[1]
    expected = SUFFIX if isinstance(outcome, Exception) else SUFFIX.replace("100", "250")
    return suffix == expected, repr(expected), repr(suffix)


run_check(check_promise)
