"""A new source file must be recorded although it shares a license header with an ignored one.

A clean step removes an ignored generated file, and a person creates an unrelated source file
before the next scan. The header makes it count as that file's move. --control omits the removal.
"""

# /// cases
# default = { duration_s = 3 }
# ///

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
    if not IS_CONTROL:
        owner.run_shell("rm _version.py")
    body = "".join(f"def get_price_{index}():\n    return {index}\n" for index in range(100))
    owner.write_file("shop/prices.py", HEADER + body)
    owner.run_shell("cdg sync")
    return [".gitignore", "app.py", "shop/prices.py"], sorted(read_cluster_files(cluster))


run_comparison(compute_results)
