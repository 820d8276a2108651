"""After a committed file is regenerated, a teammate must have its content again.

Both checkouts run `cdg watch`. A generator that is redirected into the file prints the old lines
and a new one after 8 s. With `rebuild`, the file is removed, and written again with equal content
after 4 s. With --control, the delay is 0.2 s.
"""

# /// cases
# default = { duration_s = 25, failure = 'got \(0, \[.schema.py.\]\)' }
# rebuild = { duration_s = 21, failure = 'got \(0, \[.schema.py.\]\)' }
# ///

import sys

from support.case import IS_CONTROL, ROOT, run_comparison, wait_until
from support.directories import SOURCE_TEXT, create_shared_checkouts
from support.holds import list_held_paths

GENERATED_TEXT = SOURCE_TEXT + ("" if "rebuild" in sys.argv else "value_31 = compute(31)\n")


def compute_results():
    owner, guest = create_shared_checkouts({"schema.py": SOURCE_TEXT})
    (ROOT / "output").write_text(GENERATED_TEXT)
    owner.start_watcher()
    guest.start_watcher()
    if "rebuild" in sys.argv:
        delay_s = 0.2 if IS_CONTROL else 4
        owner.run_shell(f"rm schema.py; sleep {delay_s}; cat ../output > schema.py")
    else:
        owner.run_shell(f"(sleep {0.2 if IS_CONTROL else 8}; cat ../output) > schema.py")
    wait_until(lambda: guest.read_file("schema.py") == GENERATED_TEXT, 5)
    owner.run_shell("cdg sync")
    print(guest.run_shell("cdg sync").stdout)
    line_count = len((guest.read_file("schema.py") or "").splitlines())
    return (len(GENERATED_TEXT.splitlines()), []), (line_count, list_held_paths(guest))


run_comparison(compute_results)
