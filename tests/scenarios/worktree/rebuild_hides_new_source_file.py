"""A source file must be recorded although the same command removes an ignored build output.

default: an agent creates src/tax.js, and the build gives its bundle in dist/ a new hash.
rename: it moves and edits the committed src/cart.js, and removes dist/, which has a cart.js.
The teammate must have the new file. With --control, dist/ does not change.
"""

# /// cases
# default = { duration_s = 6 }
# rename = { duration_s = 6 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import create_shared_checkouts, sync_directories


def compute_results():
    files = {".gitignore": "dist/\n", "src/cart.js": "export const cart = [1];\n"}
    owner, guest = create_shared_checkouts(files)
    owner.write_file("dist/index-a1b2.js", "console.log('the bundle 1');\n")
    owner.write_file("dist/cart.js", "var cart = [1];\n")
    owner.run_shell("sleep 2; cdg sync; sleep 1")
    if "rename" in sys.argv:
        edit = "mkdir lib; mv src/cart.js lib/; sed -i s/1/2/ lib/cart.js"
        build, expected = "rm -rf dist", ["lib/cart.js"]
    else:
        edit = "echo 'export const tax = 7;' > src/tax.js"
        build = "rm dist/index-a1b2.js; echo 'console.log(2);' > dist/index-c3d4.js"
        expected = ["src/cart.js", "src/tax.js"]
    command = edit if IS_CONTROL else f"{edit}; {build}"
    owner.run_prompt("Change the cart", lambda: owner.run_shell_call(command))
    sync_directories(owner, guest)
    return expected, sorted(str(path.relative_to(guest.root)) for path in guest.root.glob("*/*.js"))


run_comparison(compute_results)
