"""The lines that an Edit call states must lead to its prompt if the diff shifts their position.

The argument is `crlf` (the agent converts the line endings of its input), `formatter` (it replaces
the quotes) or `import` (it moves a new import). --control writes exactly the stated text.
"""

# /// cases
# crlf = { duration_s = 2 }
# formatter = { duration_s = 2 }
# import = { duration_s = 2 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import THREAD, create_repository


def format_test(name):
    return (
        '@pytest.mark.parametrize("currency", CURRENCIES)\n'
        f"def test_{name}(currency):\n    cart = create_cart(currency)\n"
        f"    cart.add_{name}()\n    assert cart.total > 0\n"
    )


SOURCE = f"import pytest\n\n\n{format_test('apple')}\n\n{format_test('pear')}\n\nLIMIT = 1\n"
VARIANTS = {
    "crlf": (
        "    cart.add_pear()",
        "    cart.add_pear()\n    assert cart.total > 0\n    cart.add_kiwi()",
        lambda text: text.replace("\n", "\r\n"),
    ),
    "formatter": (
        "import pytest\n",
        f"import pytest\n\n\n{format_test('kiwi')}",
        lambda text: text.replace('"', "'"),
    ),
    "import": (
        "LIMIT = 1",
        "import kiwi\nLIMIT = 1",
        lambda text: "import kiwi\n" * ("kiwi" in text) + text.replace("import kiwi\n", ""),
    ),
}


def compute_results(variant):
    old_text, new_text, convert_text = VARIANTS[variant]
    if IS_CONTROL:
        convert_text = str
    source = convert_text(SOURCE) if variant == "crlf" else SOURCE
    checkout = create_repository("checkout", {"cart.py": source})
    checkout.run_shell(f"cdg init --thread {THREAD}")
    checkout.send_hook("UserPromptSubmit", prompt="Test another fruit")
    text = convert_text(SOURCE.replace(old_text, new_text))
    checkout.run_tool_call(
        "Edit",
        {"file_path": f"{checkout.root}/cart.py", "old_string": old_text, "new_string": new_text},
        lambda: checkout.write_file("cart.py", text),
    )
    causes = set()
    for number, line in enumerate(text.splitlines(), 1):
        if "kiwi" in line:
            blame = checkout.read_json(f"cdg blame cart.py:{number}:{line.index('kiwi') + 1}")
            causes.add((blame["author"], blame["certainty"]))
    return {("claude", "exact")}, causes


run_comparison(compute_results, sys.argv[1])
