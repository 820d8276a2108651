"""After a redaction, `cdg sync` still uploads an unrelated binary file.

A password with a non-ASCII letter is redacted. The checkout then gains a binary file of 200 MiB,
and a prompt. The control redacts an ASCII password.

long_text: the redacted text is a list of customers of 95 KB, and the file has 20 MiB.
"""

# /// cases
# default = { duration_s = 75, failure = 'got .*sync made no progress', intermittent = true }
# long_text = { duration_s = 70, failure = 'got .*sync made no progress', intermittent = true }
# ///

import random
import sys

from support.case import IS_CONTROL, run_comparison, wait_until
from support.directories import THREAD, create_repository, start_cluster
from support.operations import read_metrics

NAME = "Muller" if IS_CONTROL else "Müller"
ATTEMPT_COUNT = 2


def compute_results():
    generator = random.Random(1)
    text, file_mib = f"{NAME}-Qm7xT2pL", 200
    if "long_text" in sys.argv:
        rows = (f"{NAME},{generator.getrandbits(80):x},{i}@example.com\n" for i in range(2100))
        text, file_mib = "".join(rows), 20
    cluster = start_cluster()
    checkout = create_repository("checkout")
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt=text)
    checkout.send_hook("Stop")
    checkout.run_shell("cdg redact --text -", input_text=text)
    assert wait_until(lambda: read_metrics(cluster, 1)["cdg_pending_erasures"] == 0)

    checkout.write_file("video.bin", generator.randbytes(file_mib << 20))
    checkout.send_hook("UserPromptSubmit", prompt="Embed the video")
    checkout.send_hook("Stop")
    errors = []
    while len(errors) < ATTEMPT_COUNT:
        result = checkout.run_cdg("sync", check=False)
        if result.returncode == 0:
            break
        errors.append(result.stderr.strip())
    return {"sync_errors": []}, {"sync_errors": errors}


run_comparison(compute_results)
