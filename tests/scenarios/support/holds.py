"""Checks the one result that all twins share: a hold.

Twins are histories with equal evidence and opposite intentions, such as a stale save and a
deliberate deletion. A test runs each twin, and then calls `assert_hold`.
"""

from support.directories import sync_directories


def list_held_paths(directory):
    """Return the sorted paths of the open holds that `directory` lists."""
    holds = directory.read_json("cdg status")["holds"]
    return sorted(path for hold in holds for path in hold["paths"])


def read_branch_file(directory, path):
    """Return the text of `path` at the head of the directory's branch, or None if it is absent."""
    result = directory.run_shell(f"cdg show HEAD:{path}", check=False)
    return result.stdout if result.returncode == 0 else None


def assert_hold(saver, other, path, saved_text, published_text, should_accept, resolver=None):
    """Sync both directories, check that the change of `path` in `saver` is held, and end the hold.

    `saved_text` is on the disk of `saver`, and `published_text` is what the branch and `other` must
    have while the hold is open. None stands for an absent file. `resolver` is the directory that
    accepts or drops the hold, by default `saver`. Accepting must give `saved_text` everywhere, and
    dropping `published_text`.
    """

    def read_state():
        sync_directories(saver, other, saver)
        return {
            "saver": saver.read_file(path),
            "other": other.read_file(path),
            "branch": read_branch_file(other, path),
            "is_listed": [path in list_held_paths(directory) for directory in (saver, other)],
        }

    def check_state(stage, saver_text, branch_text, is_listed):
        expected = {
            "saver": saver_text,
            "other": branch_text,
            # The standard output of a command is read with universal newlines.
            "branch": branch_text and branch_text.replace("\r\n", "\n"),
            "is_listed": [is_listed] * 2,
        }
        actual = read_state()
        assert actual == expected, f"{stage}: expected {expected}; got {actual}"

    check_state("while held", saved_text, published_text, True)
    resolver = resolver or saver
    resolver.run_shell(f"cdg resolve {path}" + ("" if should_accept else " --source HEAD"))
    sync_directories(resolver)
    final_text = saved_text if should_accept else published_text
    check_state("accepted" if should_accept else "dropped", final_text, final_text, False)


def accept_holds(directory):
    """Accept each open hold of `directory`, which must have one."""
    holds = [hold for hold in directory.read_json("cdg status")["holds"] if hold["own"]]
    assert holds, f"expected a hold in {directory.root}"
    for hold in holds:
        directory.run_shell(hold["accept_command"])


def assert_departure(guest, owner, path):
    """Check the result of a change of `path` that is labelled as git's, and return to the branch.

    Neither disk changes, and `guest` is told that it has left. Afterwards it has the owner's file.
    """

    def read_texts():
        return [directory.read_file(path) for directory in (guest, owner)]

    expected = read_texts()
    output = guest.run_shell("cdg sync").stdout
    assert "cdg switch main" in output, f"expected a departure; got {output}"
    sync_directories(owner, guest)
    assert read_texts() == expected, f"expected {expected}; got {read_texts()}"
    guest.run_shell("cdg switch main")
    assert read_texts() == [expected[1]] * 2, f"after `cdg switch`: got {read_texts()}"
