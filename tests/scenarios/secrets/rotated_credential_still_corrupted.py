"""A redaction keeps an unsynced replacement, and no checkout uploads the secret again.

Without a kept credential: the password is rotated in a never-synced thread, and the only synced
thread with the old value was deleted. The replacement must stay. --control omits the redaction.
With one: an unsynced edit keeps a credential of the redacted text, and the command exits 0.
That credential must not return to the cluster. --control omits the edit.
"""

# /// cases
# azure = { duration_s = 3 }
# command = { duration_s = 3, failure = 'got .*\*{8,}Hn3cV8yD' }
# encoded = { duration_s = 3, failure = 'got .*\*{8,}Hn3cV8yD' }
# go_dsn = { duration_s = 3 }
# label = { duration_s = 3 }
# libpq = { duration_s = 3 }
# mysql = { duration_s = 3 }
# number = { duration_s = 3 }
# oracle = { duration_s = 3 }
# passport = { duration_s = 3 }
# phrase = { duration_s = 3 }
# pool = { duration_s = 3 }
# postgres = { duration_s = 3 }
# prose = { duration_s = 3, failure = 'got .*\*{8,}Hn3cV8yD' }
# rds = { duration_s = 3 }
# slack = { duration_s = 3 }
# unicode = { duration_s = 3 }
# ///

import sys

from support.case import IS_CONTROL, run_comparison
from support.directories import (
    SECRET,
    clone_repository,
    create_repository,
    read_cluster_files,
    start_cluster,
    sync_directories,
)

# Each case has a template, and the credential in it that the edit keeps.
CASES = {
    "mysql": ("mysql+pymysql://app:{}@db.example.com/shop?charset=utf8mb4", None),
    "unicode": ("jdbc:mysql://db.example.com/shop?useUnicode=true&user=app&password={}", None),
    "rds": ("Server=shop.c9akciq32.example.com;User Id=app;Password={};", None),
    "libpq": ("host=db.example.com user=app password={} dbname=shop", None),
    "label": ("sb_secret_{}", None),
    "slack": ("xoxb-1234567890-{}", None),
    "number": ("postgres://app:{}@db.example.com/shop_20270109", None),
    "postgres": ("postgres://app:{}@db.example.com/shop?sslmode=require", None),
    "azure": ("Server=tcp:db,1433;Persist Security Info=False;User ID=app;Password={};", None),
    "encoded": ("postgres://app%40server:{}@db.example.com/shop", None),
    "prose": ("the password of the billing database is {}", None),
    "command": ("deployctl login billing-cluster operator {}", None),
    "pool": ("postgres://app:{}@db.example.com/shop?pool=25", None),
    "passport": ("https://api.example.com/v1?token={}&passport=4839201748", "4839201748"),
    "oracle": ("scott/sunshine42@db.example.com?token={}", "sunshine42"),
    "go_dsn": ("app:sunshine42@tcp(db)/shop?token={}", "sunshine42"),
    "phrase": ("live-horse-battery-staple-{}", "horse-battery-staple"),
}


def compute_results(template, kept_credential):
    cluster, thread = start_cluster(), "shop/first"
    redactor = create_repository("redactor")
    redactor.run_shell("cdg init --thread shop/other; cdg sync")
    editor = create_repository("author", {"settings.py": f"VALUE = '{template.format(SECRET)}'\n"})
    editor.run_shell(f"cdg init --thread {thread}; cdg sync")
    if not kept_credential:
        editor.run_shell(f"cdg threads delete {thread} --yes")
        editor, thread = clone_repository(editor, "editor"), "shop/second"
        editor.run_shell(f"cdg init --thread {thread}")
    if not (IS_CONTROL and kept_credential):
        editor.replace_text("settings.py", SECRET, "Hn3cV8yDu5Ge1JaF")
    editor.run_shell("cdg status")
    new_text = editor.read_file("settings.py")
    if not IS_CONTROL or kept_credential:
        redactor.run_shell(f"cdg redact --text '{template.format(SECRET)}'")
    sync_directories(editor, editor)
    if kept_credential:
        text = read_cluster_files(cluster, thread)["settings.py"]
        return {"has_credential": False}, {"has_credential": kept_credential in text}
    return new_text, editor.read_file("settings.py")


run_comparison(compute_results, *CASES[sys.argv[1]])
