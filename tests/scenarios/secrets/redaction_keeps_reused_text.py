"""The redaction of a URL must erase its password, which was committed with another host.

--control does not change the host.
"""

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository

PASSWORD = "correct-horse-battery-staple"
OLD_URL = f"postgres://app:{PASSWORD}@staging/app"


def compute_results():
    checkout = create_repository("checkout", {"notes.txt": f"{OLD_URL}\n"})
    url = OLD_URL if IS_CONTROL else OLD_URL.replace("staging", "production")
    checkout.run_shell(f"cdg init --thread {THREAD}; echo '{url}' > notes.txt; cdg status")
    checkout.run_shell(f"cdg redact --text '{url}'", check=False)
    text = checkout.run_shell("cdg show HEAD:notes.txt").stdout
    return [], [word for word in PASSWORD.split("-") if word in text]


run_comparison(compute_results)
