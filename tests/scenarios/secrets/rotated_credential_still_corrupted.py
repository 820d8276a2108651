"""A redaction keeps an unsynced replacement on disk, and no checkout uploads the secret again.

Without a kept credential: the password is rotated in a never-synced thread, and the only synced
thread with the old value was deleted. --control omits the redaction.
With one: an unsynced edit keeps a credential of the redacted text. --control omits the edit.
The two are twins, so both files are quarantined, and `cdg add` or `cdg restore` decides.
"""

# /// cases
# azure = { duration_s = 3 }
# command = { duration_s = 3 }
# encoded = { duration_s = 3 }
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
# prose = { duration_s = 3 }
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
)

NEW_PASSWORD = "Hn3cV8yDu5Ge1JaF"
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
        editor.replace_text("settings.py", SECRET, NEW_PASSWORD)
    editor.run_shell("cdg status")
    new_text = editor.read_file("settings.py")
    if not IS_CONTROL or kept_credential:
        redactor.run_shell(f"cdg redact --text '{template.format(SECRET)}'")
    statuses = [editor.run_shell("cdg sync", check=False).returncode for _ in range(2)]
    disk_text = editor.read_file("settings.py")
    cluster_text = read_cluster_files(cluster, thread)["settings.py"]
    # The diff replaces a whole word, so the new value of `label` has no erased character.
    if IS_CONTROL or template == CASES["label"][0]:
        is_correct = (
            kept_credential not in cluster_text if kept_credential else disk_text == new_text
        )
        return ([0, 0], True), (statuses, is_correct)
    masked_value = NEW_PASSWORD.join("*" * len(part) for part in template.split("{}"))
    masked_text = f"VALUE = '{masked_value}'\n"
    editor.run_shell(f"cdg {'restore' if kept_credential else 'add'} settings.py; cdg sync")
    final_texts = {
        editor.read_file("settings.py"),
        read_cluster_files(cluster, thread)["settings.py"],
    }
    expected = [1, 1], new_text, masked_text, {masked_text if kept_credential else new_text}
    return expected, (statuses, disk_text, cluster_text, final_texts)


run_comparison(compute_results, *CASES[sys.argv[1]])
