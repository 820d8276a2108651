"""`cdg enable` in a dotfiles repository at $HOME must keep the user's Codex hooks."""

from support.case import IS_CONTROL, run_check
from support.directories import Directory, create_repository


def check_hooks():
    create_repository("project").run_shell("cdg enable")
    create_repository("dotfiles" if IS_CONTROL else "home").run_shell("cdg enable")
    settings = Directory("home").read_file(".codex/hooks.json")
    return "hook codex" in settings, "the Codex hooks are installed", repr(settings[:40])


run_check(check_hooks)
