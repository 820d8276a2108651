"""A source file must be recorded although a build removes an output with similar text.

rename: an agent renames the committed src/cart.js, edits it, and removes dist/.
uncommitted: as rename, for a file that git does not have.
index: as rename, and the new name is that of another output.
header: it creates src/tax.js, which starts with the license header that dist/cart.js has too.
bundle: as header, and dist/ also has a large bundle and 300 outputs with that header.
The teammate must have the new file. With --control, dist/ stays.
"""

# /// cases
# rename = { duration_s = 6, failure = 'got ..$' }
# uncommitted = { duration_s = 6, failure = 'got ..src/cart.js..$' }
# index = { duration_s = 6, failure = 'got ..$' }
# header = { duration_s = 6, failure = 'got ..src/cart.js..$' }
# bundle = { duration_s = 7, failure = 'got ..src/cart.js..$' }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories

HEADER = """// Copyright 2026 Example Corporation.
// This Source Code Form is subject to the terms of the Mozilla Public License, v. 2.0. If a copy
// of the MPL was not distributed with this file, You can obtain one at https://mozilla.org/MPL/2.0/.
"""
CART_TEXT = HEADER + "export function sumCart(items) {\n  return items.reduce(addPrice, 0);\n}\n"


def compute_results():
    case = sys.argv[1]
    files = {} if case == "uncommitted" else {"src/cart.js": CART_TEXT}
    owner, guest = create_shared_checkouts({".gitignore": "dist/\n", **files})
    if case == "uncommitted":
        owner.write_file("src/cart.js", CART_TEXT)
    owner.write_file("dist/cart.js", '"use strict";\n' + CART_TEXT.replace("export ", ""))
    if case == "index":
        owner.write_file("dist/index.js", 'module.exports = require("./cart");\n')
    if case == "bundle":
        lines = [f"var v{index} = f{index * 7919}();\n" for index in range(6000)]
        owner.write_file("dist/bundle.js", HEADER + "".join(lines))
        for index in range(300):
            owner.write_file(f"dist/part{index}.js", HEADER + "".join(lines[index : index + 9]))
    owner.run_shell("sleep 2; cdg sync; sleep 1")
    if case in ("header", "bundle"):
        edit = "(head -3 src/cart.js; echo 'export const TAX_RATE = 7;') > src/tax.js"
        expected = ["src/cart.js", "src/tax.js"]
    else:
        path = "src/index.js" if case == "index" else "src/basket.js"
        edit, expected = f"mv src/cart.js {path}; sed -i s/sumCart/sumBasket/ {path}", [path]
    command = edit if IS_CONTROL else f"{edit}; rm -rf dist"
    owner.run_prompt("Change the cart", lambda: owner.run_shell_call(command))
    sync_directories(owner, guest)
    return expected, sorted(str(path.relative_to(guest.root)) for path in guest.root.glob("*/*.js"))


run_comparison(compute_results)
