"""Conflict markers that a formatter has indented must not be recorded. Requires vim."""

from support.case import IS_CONTROL, run_check
from support.directories import create_shared_checkouts, sync_directories

C_TEXT = "int get_rate(void)\n{\n\tint rate = 7;\n\tcheck_rate(rate);\n\treturn rate;\n}\n"


def check_guest_text():
    owner, guest = create_shared_checkouts({"rate.c": C_TEXT})
    owner.replace_text("rate.c", "7", "8")
    guest.replace_text("rate.c", "7", "9 + get_surcharge()")
    sync_directories(guest, owner)
    owner.run_shell("cdg conflicts --markers")
    assert "<<<<<<<" in owner.read_file("rate.c"), "no markers were written"
    format_option = "" if IS_CONTROL else "-c 'normal gg=G'"
    owner.run_shell(f"vim -u NONE -N -es {format_option} -c wq rate.c")
    sync_directories(owner, guest)
    markers = [
        line
        for line in guest.read_file("rate.c").splitlines()
        if line.lstrip().startswith(("<<<<<<<", "=======", ">>>>>>>"))
    ]
    return not markers, "no marker in the guest's rate.c", markers


run_check(check_guest_text)
