"""`cdg lsp` gives no more hovers. Requires nvim.

Arguments: `bytes` opens another file that has an encoded surrogate pair (CESU-8), `upgrade`
replaces the executable.
"""

# /// cases
# bytes = { duration_s = 8, needs = ["nvim"] }
# upgrade = { duration_s = 2, needs = ["nvim"] }
# ///

import sys

from support.case import CDG, IS_CONTROL, ROOT, run_check
from support.directories import create_old_repository

SCRIPT = """
local id = vim.lsp.start_client({ cmd = { "../bin/cdg", "lsp" } })
vim.lsp.buf_attach_client(0, id)
assert(vim.wait(20000, function() return (vim.lsp.get_client_by_id(id) or {}).initialized end))
local function print_hover()
  local parameters = {
    textDocument = { uri = vim.uri_from_bufnr(1) },
    position = { line = 0, character = 0 },
  }
  local responses = vim.lsp.buf_request_sync(1, "textDocument/hover", parameters, 5000) or {}
  io.stdout:write((responses[id] or {}).result and "hover " or "none ")
end
print_hover()
@ACTION@
vim.wait(500)
print_hover()
"""


def request_hovers():
    checkout = create_old_repository("checkout")
    (checkout.root / "dump.sql").write_bytes(
        b"-- " + (b"\xf0\x9f\x98\x80" if IS_CONTROL else b"\xed\xa0\xbd\xed\xb8\x80") + b"\n"
    )
    checkout.run_shell(f"cdg init --thread shop/task; install -D {CDG} ../bin/cdg")
    if "upgrade" in sys.argv:
        action = "" if IS_CONTROL else f'os.execute("install {CDG} ../bin/cdg")'
    else:
        action = 'vim.cmd("split dump.sql") vim.lsp.buf_attach_client(0, id)'
    (ROOT / "hover.lua").write_text(SCRIPT.replace("@ACTION@", action))
    result = checkout.run_shell("nvim --clean --headless -n app.py -S ../hover.lua +qa!")
    answers = result.stdout.split()
    assert answers[:1] == ["hover"], result.stderr
    return answers == ["hover"] * 2, "two hovers", f"{answers} {' '.join(result.stderr.split())}"


run_check(request_hovers)
