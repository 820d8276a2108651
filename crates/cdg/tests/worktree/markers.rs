//! Conflict markers on disk.

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};
use crate::holds::resolve_holds;
use crate::syncing::start_host;

fn create_marked_checkout() -> Checkout {
    let checkout = Checkout::create_thread();
    checkout
        .create_fork("subagent")
        .replace_text("tax.py", "7", "9");
    checkout.replace_text("tax.py", "7", "8");
    checkout.run_failing("merge subagent --markers");
    let text = checkout.read_file("tax.py");
    assert!(
        text.starts_with("<<<<<<< main ") && text.contains("\nRATE = 8\n=======\nRATE = 9\n"),
        "{text}"
    );
    checkout
}

#[test]
fn edits_outside_markers_are_recorded_and_the_markers_are_not() {
    let checkout = create_marked_checkout();
    let merged = checkout.run_cdg("show HEAD:tax.py");
    checkout.replace_text("tax.py", "price *", "cost *");
    assert_eq!(
        checkout.run_cdg("show HEAD:tax.py"),
        merged.replace("price *", "cost *")
    );
    checkout.rename_file("tax.py", "rates.py");
    assert!(checkout.run_cdg("conflicts").contains("rates.py"));

    let resolved = TAX_SOURCE.replace('7', "9").replace("price *", "cost *");
    checkout.write_file("rates.py", &resolved);
    // Without an editor's proof, taking one side deletes received text.
    assert_eq!(checkout.list_held_paths(), ["rates.py"]);
    checkout.run_cdg("resolve rates.py");
    assert_eq!(checkout.run_cdg("show HEAD:rates.py"), resolved);
    assert_eq!(checkout.run_cdg("conflicts"), "");
    assert!(
        checkout
            .open_replica()
            .read()
            .unwrap()
            .locate_text("=======")
            .unwrap()
            .is_empty()
    );
}

#[test]
fn a_conflict_is_not_logged_as_a_change_by_the_last_message() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("subagent");
    fork.replace_text("tax.py", "7", "9");
    fork.start_agent("claude").submit_prompt("Explain the rate");
    checkout.replace_text("tax.py", "7", "8");
    checkout.run_failing("merge subagent");
    let log = checkout.run_cdg("log --oneline -- tax.py");
    assert!(
        log.contains("Changed on disk") && !log.contains("Explain"),
        "{log}"
    );
}

#[test]
fn resolve_removes_the_markers() {
    let checkout = create_marked_checkout();
    checkout.run_cdg("resolve tax.py");
    assert_eq!(
        checkout.read_file("tax.py"),
        checkout.run_cdg("show HEAD:tax.py")
    );
}

#[test]
fn sync_and_watch_report_a_conflict_that_they_write() {
    let (_cluster, first) = start_host();
    first.run_cdg("sync");
    let second = first.clone_thread("second");
    first.replace_text("tax.py", "7", "8");
    second.replace_text("tax.py", "7", "9");
    first.run_cdg("sync");
    assert!(second.run_cdg("sync").contains("CONFLICT in tax.py"));
    assert_eq!(
        first.start_watcher().wait_for_event("conflicted")["paths"][0],
        "tax.py"
    );
    assert!(first.run_cdg("sync").contains("CONFLICT in tax.py"));
}

const SAVED_LINE: &str = "RATE = max(8, 9)\n";

#[test]
fn nothing_replaces_an_edit_between_markers() {
    for command in [
        format!("{BINARY} resolve tax.py"),
        "rm tax.py".to_owned(),
        format!("echo Qm7xT2pLw9Rk4ZsB > key; {BINARY} redact --text Qm7xT2pLw9Rk4ZsB"),
    ] {
        let (_cluster, local) = start_host();
        local.create_fork("other");
        local.run_cdg("sync");
        let remote = local.clone_thread("remote");
        local.replace_text("tax.py", "7", "8");
        remote.replace_text("tax.py", "7", "9");
        for checkout in [&remote, &local, &remote] {
            checkout.run_cdg("sync");
        }
        local.run_cdg("conflicts --markers");
        local.replace_text("tax.py", "=======\n", &format!("{SAVED_LINE}=======\n"));
        let expected = local.read_file("tax.py");
        for refused in ["switch other", "resolve tax.py"] {
            assert!(
                local
                    .run_failing(refused)
                    .contains("between conflict markers")
            );
        }
        remote.run_shell(&command);
        resolve_holds(&remote, true);
        remote.run_cdg("sync");
        assert!(
            local.run_cdg("sync").contains("did not write tax.py"),
            "{command}"
        );
        assert_eq!(local.read_file("tax.py"), expected);

        local.write_file("tax.py", TAX_SOURCE.replace("RATE = 7\n", SAVED_LINE));
        resolve_holds(&local, true);
        local.run_cdg("sync");
        remote.run_cdg("sync");
        assert!(remote.read_file("tax.py").starts_with(SAVED_LINE));
    }
}

#[test]
fn an_underline_is_text_and_an_indented_marker_is_not() {
    let checkout = create_marked_checkout();
    let expected = checkout.run_cdg("show HEAD:tax.py") + "License\n=======\n";
    checkout.run_shell("sed -i 's/^[<=>]/  &/' tax.py; printf 'License\\n=======\\n' >> tax.py");
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), expected);
}

#[test]
fn a_renamed_file_keeps_its_own_blocks() {
    let checkout = Checkout::create_thread();
    checkout.write_file("app.py", "LIMIT = 7\nrun()\n");
    checkout
        .create_fork("subagent")
        .run_shell("sed -i s/7/9/ *.py");
    checkout.run_shell("sed -i s/7/8/ *.py");
    checkout.run_failing("merge subagent --markers");
    let expected = checkout.run_cdg("show HEAD:tax.py");
    checkout.rename_file("tax.py", "vat.py");
    assert_eq!(checkout.run_cdg("show HEAD:vat.py"), expected);
    checkout.run_cdg("resolve vat.py");
    assert_eq!(checkout.read_file("vat.py"), expected);
}

#[test]
fn the_next_thread_neither_records_nor_removes_markers() {
    let checkout = create_marked_checkout();
    let (merged, marked) = (
        checkout.run_cdg("show HEAD:tax.py"),
        checkout.read_file("tax.py"),
    );
    checkout.run_cdg("init --thread shop/next");
    checkout.run_cdg("switch main");
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), merged);
    assert_eq!(checkout.read_file("tax.py"), marked);
}
