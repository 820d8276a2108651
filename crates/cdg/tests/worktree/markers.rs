//! Conflict markers on disk.

use crate::fixture::{Checkout, TAX_SOURCE};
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
