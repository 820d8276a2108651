"""A file that appears when an ignored one disappears must be listed, and `cdg add` must record it.

`new`: a clean step removes the ignored file, and a person creates an unrelated one before the next
scan. `moved`: the person moves the ignored file and saves it with that content. Both leave the same
names, bytes and birth times. --control scans after the removal, so that the file is recorded.
"""

# /// cases
# moved = { duration_s = 3 }
# new = { duration_s = 3 }
# ///

import sys

from support.admission import assert_listed_until_added
from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository, read_cluster_files, start_cluster

HEADER = """# Copyright 2026 The Shop Authors
#
# Licensed under the Apache License, Version 2.0 (the "License");
# you may not use this file except in compliance with the License.
# You may obtain a copy of the License at
#
#     http://www.apache.org/licenses/LICENSE-2.0
#
# Unless required by applicable law or agreed to in writing, software
# distributed under the License is distributed on an "AS IS" BASIS,
# WITHOUT WARRANTIES OR CONDITIONS OF ANY KIND, either express or implied.
# See the License for the specific language governing permissions and
# limitations under the License.
"""


def compute_results():
    cluster = start_cluster()
    owner = create_repository("owner", {".gitignore": "_version.py\n"})
    owner.write_file("_version.py", HEADER + 'version = "1.4.0"\n')
    owner.run_shell(f"cdg init --thread {THREAD}; cdg sync")
    removal = "mkdir shop; mv _version.py shop/prices.py"
    if "new" in sys.argv or IS_CONTROL:
        removal = "rm _version.py" + "; cdg status" * IS_CONTROL
    owner.run_shell(removal)
    body = "".join(f"def get_price_{index}():\n    return {index}\n" for index in range(100))
    owner.write_file("shop/saved", HEADER + body)
    owner.run_shell("mv shop/saved shop/prices.py; cdg sync")
    if not IS_CONTROL:
        assert_listed_until_added(cluster, owner, ["shop/prices.py"])
    return [".gitignore", "app.py", "shop/prices.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
