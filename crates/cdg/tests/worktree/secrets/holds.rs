//! Held branches sync, so a redaction covers them, and the disk of the directory that shows them.

use std::time::Duration;

use cdg_testkit::{Cluster, wait_until};
use serde_json::json;

use super::{SECRET, assert_not_stored, mask_texts};
use crate::fixture::Checkout;
use crate::syncing::start_host;

const OLD_VALUE: &str = "Xy12Zz99Lk77";

/// Returns an owner, and a guest that has received a file `keys` with `value` from it.
fn share_keys(value: &str) -> (Cluster, Checkout, Checkout) {
    let (cluster, owner) = start_host();
    owner.run_cdg("sync");
    let guest = owner.clone_thread("guest");
    owner.write_file("keys", format_keys(value));
    sync_checkouts(&[&owner, &guest]);
    (cluster, owner, guest)
}

fn format_keys(value: &str) -> String {
    format!("HOST = 1\n\nKEY = '{value}'\n\nDEBUG = 0\n")
}

fn sync_checkouts(checkouts: &[&Checkout]) {
    for checkout in checkouts {
        checkout.run_cdg("sync");
    }
}

fn count_holds(checkout: &Checkout) -> usize {
    checkout.run_json("status")["holds"]
        .as_array()
        .unwrap()
        .len()
}

#[test]
fn a_secret_that_only_a_hold_has_is_erased_everywhere_and_the_hold_stays() {
    for is_own_redaction in [false, true] {
        let (_cluster, owner, guest) = share_keys(OLD_VALUE);
        guest.replace_text("keys", OLD_VALUE, SECRET);
        guest.run_cdg("sync");
        let redactor = if is_own_redaction { &guest } else { &owner };
        redactor.run_cdg(&format!("redact --text {SECRET}"));
        sync_checkouts(&[&guest, &owner]);
        let masked = mask_texts(&format_keys(SECRET), &[SECRET]);
        assert_eq!(guest.read_file("keys"), masked);
        assert_eq!(owner.read_file("keys"), format_keys(OLD_VALUE));
        for checkout in [&owner, &guest] {
            assert_eq!(count_holds(checkout), 1);
            assert_not_stored(checkout, SECRET);
        }
        owner.run_cdg("resolve keys");
        assert_eq!(owner.read_file("keys"), masked);
    }
}

#[test]
fn a_range_of_a_held_line_counts_in_the_file_on_disk() {
    let (_cluster, owner, guest) = share_keys(OLD_VALUE);
    guest.replace_text("keys", OLD_VALUE, SECRET);
    let (offset, length) = (guest.read_file("keys").find(SECRET).unwrap(), SECRET.len());
    guest.run_cdg(&format!(
        "redact --path keys --offset {offset} --length {length}"
    ));
    sync_checkouts(&[&guest, &owner]);
    assert_eq!(
        guest.read_file("keys"),
        mask_texts(&format_keys(SECRET), &[SECRET])
    );
    assert_eq!(owner.read_file("keys"), format_keys(OLD_VALUE));
    assert_not_stored(&owner, SECRET);
}

#[test]
fn erasing_a_whole_file_covers_the_branch_and_its_holds() {
    let (_cluster, owner, guest) = share_keys(OLD_VALUE);
    guest.replace_text("keys", OLD_VALUE, SECRET);
    guest.run_cdg("redact --path keys");
    for checkout in [&owner, &guest] {
        checkout.run_cdg("sync");
        assert_eq!(checkout.read_file("keys").trim_matches('*'), "");
        assert_not_stored(checkout, SECRET);
        assert_not_stored(checkout, OLD_VALUE);
    }
}

#[test]
fn the_scan_erases_a_later_copy_in_a_hold() {
    let (_cluster, owner, guest) = share_keys(OLD_VALUE);
    owner.write_file("notes", SECRET);
    owner.run_cdg(&format!("redact --text {SECRET}"));
    guest.run_cdg("sync");
    guest.replace_text("keys", OLD_VALUE, SECRET);
    wait_until("the scan erases the copy", Duration::from_secs(60), || {
        guest.run_cdg("sync");
        (!guest.read_file("keys").contains(SECRET)).then_some(())
    })
    .unwrap();
    owner.run_cdg("sync");
    assert_eq!(count_holds(&owner), 1);
    assert_not_stored(&owner, SECRET);
    assert_not_stored(&guest, SECRET);
}

#[test]
fn a_file_with_a_hold_loses_a_secret_of_the_branch() {
    for script in [
        "sed -i /DEBUG/d keys",
        "sed -i 's/KEY/TOKEN/' keys",
        "mv keys moved",
    ] {
        let (_cluster, owner, guest) = share_keys(SECRET);
        guest.run_shell(script);
        guest.run_cdg("sync");
        let read_files = || guest.run_shell("cat [km]*");
        let (expected, hold_count) = (mask_texts(&read_files(), &[SECRET]), count_holds(&guest));
        owner.run_cdg(&format!("redact --text {SECRET}"));
        sync_checkouts(&[&guest, &owner, &guest]);
        assert_eq!(read_files(), expected, "{script}");
        assert_eq!(count_holds(&guest), hold_count, "{script}");
        assert_not_stored(&guest, SECRET);
        assert_not_stored(&owner, SECRET);
    }
}

#[test]
fn an_ended_hold_keeps_no_part_of_a_secret() {
    let secret = format!("{SECRET}.{OLD_VALUE}");
    for command in ["resolve keys --source HEAD", "resolve keys"] {
        let (_cluster, owner, guest) = share_keys(&secret);
        guest.replace_text("keys", OLD_VALUE, "other");
        guest.run_cdg("sync");
        guest.run_cdg(command);
        sync_checkouts(&[&guest, &owner]);
        let version = owner.run_json("status")["version"].take();
        owner.write_file("keys", "");
        if count_holds(&owner) > 0 {
            owner.run_cdg("resolve keys");
        }
        owner.run_cdg(&format!("redact --text {secret}"));
        let version = Vec::from_iter(
            version
                .as_array()
                .unwrap()
                .iter()
                .flat_map(|id| id.as_str()),
        );
        let text = owner.run_cdg(&format!("show {}:keys", version.join(",")));
        assert!(!text.contains(SECRET), "{text}");
    }
}

#[test]
fn a_held_replacement_is_quarantined_and_its_kept_characters_reach_no_branch() {
    for command in ["add", "restore"] {
        let secret = format!("{SECRET}.{OLD_VALUE}");
        let (_cluster, owner, guest) = share_keys(&secret);
        guest.replace_text("keys", OLD_VALUE, "other");
        assert_eq!(count_holds(&guest), 1);
        owner.run_cdg(&format!("redact --text {secret}"));
        guest.run_failing("sync");
        // Recording the file again supersedes its hold.
        guest.replace_text("keys", "DEBUG = 0\n", "");
        guest.run_failing("sync");
        let text = format_keys(&format!("{SECRET}.other")).replace("DEBUG = 0\n", "");
        assert_eq!(guest.read_file("keys"), text);
        assert_eq!(
            guest.run_json("status")["quarantined_paths"],
            json!(["keys"])
        );
        owner.run_cdg("sync");
        assert_not_stored(&owner, SECRET);

        guest.run_cdg(&format!("{command} keys"));
        sync_checkouts(&[&guest, &owner]);
        if command == "add" {
            owner.run_cdg("resolve keys");
            sync_checkouts(&[&owner, &guest]);
            assert_eq!(owner.read_file("keys"), text);
        } else {
            assert_not_stored(&guest, SECRET);
        }
        assert_eq!(guest.read_file("keys"), owner.read_file("keys"));
    }
}

#[test]
fn dropping_a_hold_elsewhere_does_not_overwrite_its_quarantined_value() {
    let secret = format!("{SECRET}.{OLD_VALUE}");
    let (_cluster, owner, guest) = share_keys(&secret);
    guest.replace_text("keys", OLD_VALUE, "other");
    guest.run_cdg("status");
    owner.run_cdg(&format!("redact --text {secret}"));
    guest.run_failing("sync");
    owner.run_cdg("sync");
    owner.run_cdg("resolve keys --source HEAD");
    owner.run_cdg("sync");
    for _ in 0..2 {
        guest.run_failing("sync");
    }
    assert_eq!(
        guest.read_file("keys"),
        format_keys(&format!("{SECRET}.other"))
    );
    owner.run_cdg("sync");
    assert_not_stored(&owner, SECRET);
    guest.run_cdg("restore keys");
    assert_eq!(guest.read_file("keys"), owner.read_file("keys"));
}
