"""`git mv` keeps a filtered file's stored form, so cdg must not upload its clear text."""

from support.case import IS_CONTROL, run_check
from support.directories import THREAD, Directory, create_repository, start_cluster


def check_clear_text():
    start_cluster()
    owner = create_repository("owner")
    owner.run_shell(
        "git config filter.cipher.clean base64; git config filter.cipher.smudge 'base64 -d'; "
        "git config filter.cipher.required true"
    )
    owner.write_file(
        ".gitattributes", "secrets/** filter=cipher\n" + "vault/** filter=cipher\n" * IS_CONTROL
    )
    owner.write_file("secrets/database", "PRODUCTION_PASSPHRASE\n")
    owner.run_shell(f"git add -A; git commit -qm secrets; cdg init --thread {THREAD}")
    owner.send_hook("UserPromptSubmit", prompt="Rename secrets to vault")
    owner.run_shell_call("git mv secrets vault")
    version = ",".join(owner.read_json("cdg status")["version"])
    owner.run_edit_call(".gitattributes", "secrets/", "vault/")
    owner.run_shell(f"git commit -qam rename; cdg sync; cdg clone {THREAD} ../clone")
    assert "PASSPHRASE" not in owner.run_shell("git log -p").stdout
    text = Directory("clone").run_shell(f"cdg show {version}:vault/database", check=False).stdout
    return "PASSPHRASE" not in text, "no clear text in a clone without the filter", repr(text)


run_check(check_clear_text)
