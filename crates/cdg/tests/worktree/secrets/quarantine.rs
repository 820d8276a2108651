//! A redaction neither overwrites a user's new value on disk, nor lets 8 erased characters be uploaded.

use cdg_core::Unit;
use serde_json::json;

use super::{SECRET, assert_not_stored, mask_texts, redact_in_store};
use crate::fixture::Checkout;
use crate::syncing::start_host;

const KEPT: &str = "Ak4Pq2Lm9Tz6";
const OLD_SUFFIX: &str = "Xy12Zz99Lk77";
const NEW_SUFFIX: &str = "Hn3cV8yDu5Ge";

fn format_settings(suffix: &str) -> String {
    format!("HOST = 'é'\n\nKEY = '{KEPT}.{suffix}'\n\nOTHER = '{SECRET}'\n\nDEBUG = 0\n")
}

/// Returns `text` as the thread has it during the quarantine.
fn mask_kept_text(text: &str) -> String {
    mask_texts(text, &[&format!("{KEPT}.")])
}

/// Makes `author` replace the suffix of the key that a second checkout redacts meanwhile, and returns that one.
fn redact_concurrently(author: &Checkout) -> Checkout {
    author.run_cdg("sync");
    let redactor = author.clone_thread("redactor");
    author.replace_text("keys", OLD_SUFFIX, NEW_SUFFIX);
    author.run_cdg("status");
    redactor.run_cdg(&format!("redact --text {KEPT}.{OLD_SUFFIX}"));
    assert_quarantined(author, "keys");
    redactor.run_cdg("sync");
    assert_not_stored(&redactor, KEPT);
    redactor
}

fn assert_quarantined(checkout: &Checkout, path: &str) {
    let output = checkout.run_failing("sync");
    assert!(
        output.contains(&format!("quarantined files [{path:?}]")),
        "{output}"
    );
    assert_eq!(
        checkout.run_json("status")["quarantined_paths"],
        json!([path])
    );
}

fn assert_synced(checkouts: [&Checkout; 2], path: &str, expected: &str) {
    for checkout in checkouts {
        checkout.run_cdg("sync");
        assert_eq!(checkout.read_file(path), expected);
    }
}

#[test]
fn add_uploads_the_kept_characters_and_restore_erases_them() {
    for command in ["add", "restore"] {
        let (_cluster, author) = start_host();
        author.write_file("keys", format_settings(OLD_SUFFIX));
        let (redactor, text) = (redact_concurrently(&author), format_settings(NEW_SUFFIX));
        assert_eq!(author.read_file("keys"), text);
        assert_eq!(redactor.read_file("keys"), mask_kept_text(&text));
        author.run_cdg(&format!("{command} keys"));
        if command == "add" {
            assert_synced([&author, &redactor], "keys", &text);
        } else {
            assert_synced([&author, &redactor], "keys", &mask_kept_text(&text));
            assert_not_stored(&author, KEPT);
        }
    }
}

#[test]
fn the_other_lines_of_a_quarantined_file_sync_in_both_directions() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    let redactor = redact_concurrently(&author);
    author.replace_text("keys", "HOST", "# Settings\nHOST");
    redactor.replace_text("keys", "DEBUG = 0\n", "DEBUG = 0\nRETRIES = 3\n");
    redactor.run_cdg(&format!("redact --text {SECRET}"));
    assert_quarantined(&author, "keys");
    let text = format!("# Settings\n{}RETRIES = 3\n", format_settings(NEW_SUFFIX));
    let text = mask_texts(&text, &[SECRET]);
    assert_eq!(author.read_file("keys"), text);
    redactor.run_cdg("sync");
    assert_eq!(redactor.read_file("keys"), mask_kept_text(&text));
    author.run_cdg("add keys");
    assert_synced([&author, &redactor], "keys", &text);
}

#[test]
fn no_later_change_uploads_or_overwrites_the_kept_characters() {
    for (script, paths) in [
        ("sed -i 's/KEY = /API_KEY = /' keys", json!(["keys"])),
        ("sed -i 's/Ak4P/Ak44P/' keys", json!(["keys"])),
        ("sed -i 's/Ak4P/Bk4P/' keys", json!(["keys"])),
        (
            "grep KEY keys > line; cat line >> keys; rm line",
            json!(["keys"]),
        ),
        ("mv keys moved", json!(["moved"])),
        (
            "sed 's/KEY = /API_KEY = /' keys > moved; rm keys",
            json!(["moved"]),
        ),
        (
            "grep KEY keys | tr -d ' ' > moved; rm keys",
            json!(["moved"]),
        ),
        ("cp keys copy", json!(["copy", "keys"])),
        (
            "grep KEY keys >> tax.py; sed -i /KEY/d keys",
            json!(["tax.py"]),
        ),
    ] {
        let (_cluster, author) = start_host();
        author.write_file("keys", format_settings(OLD_SUFFIX));
        let redactor = redact_concurrently(&author);
        author.run_shell(script);
        let list_lines = || author.run_shell("grep -h Pq2Lm9Tz6 *");
        let lines = list_lines();
        redactor.replace_text("keys", "DEBUG = 0\n", "DEBUG = 0\nRETRIES = 3\n");
        redactor.run_cdg("sync");
        for _ in 0..2 {
            author.run_failing("sync");
        }
        assert_eq!(
            author.run_json("status")["quarantined_paths"],
            paths,
            "{script}"
        );
        assert_eq!(list_lines(), lines, "{script}");
        redactor.run_cdg("sync");
        assert_not_stored(&redactor, "Pq2Lm9Tz6");
        for path in paths.as_array().unwrap() {
            author.run_cdg(&format!("add {}", path.as_str().unwrap()));
        }
        author.run_cdg("sync");
        redactor.run_cdg("sync");
        assert_eq!(redactor.run_shell("grep -h Pq2Lm9Tz6 *"), lines, "{script}");
    }
}

#[test]
fn kept_characters_that_leave_the_disk_are_quarantined_again_when_they_return() {
    for (removal, restoration, path) in [
        ("sed -i /KEY/d keys", "cp ../copy keys", "keys"),
        ("rm keys", "sed s/KEY/TOKEN/ ../copy > keys", "keys"),
        ("git stash -qu", "git stash pop -q", "keys"),
        ("sed -i /KEY/d keys", "grep KEY ../copy >> tax.py", "tax.py"),
    ] {
        let (_cluster, author) = start_host();
        author.write_file("keys", format_settings(OLD_SUFFIX));
        let redactor = redact_concurrently(&author);
        author.run_shell(&format!("cp keys ../copy; {removal}"));
        author.run_cdg("sync");
        author.run_shell(restoration);
        assert_quarantined(&author, path);
        assert!(author.read_file(path).contains(KEPT));
        assert_not_stored(&author, KEPT);
        redactor.run_cdg("sync");
        assert_not_stored(&redactor, KEPT);
    }
}

#[test]
fn a_line_that_restore_has_erased_is_quarantined_when_it_returns_but_a_new_value_is_not() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    let (redactor, text) = (redact_concurrently(&author), format_settings(NEW_SUFFIX));
    for line in ["FIRST = 1\n", "SECOND = 2\n"] {
        author.run_cdg("restore keys");
        author.run_cdg("sync");
        author.write_file("keys", format!("{line}{text}"));
        assert_quarantined(&author, "keys");
        assert_eq!(author.read_file("keys"), format!("{line}{text}"));
        redactor.run_cdg("sync");
        assert_not_stored(&redactor, KEPT);
    }
    author.run_cdg("restore keys");
    let masked_key = mask_kept_text(&format!("{KEPT}.{NEW_SUFFIX}"));
    (author.start_agent("claude")).run_edit("t1", "keys", &masked_key, "rotated");
    assert_synced([&author, &redactor], "keys", &author.read_file("keys"));
}

#[test]
fn a_remote_change_of_the_quarantined_line_waits() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    let redactor = redact_concurrently(&author);
    redactor.replace_text("keys", "KEY = ", "KEY: str = ");
    redactor.run_cdg("sync");
    assert_quarantined(&author, "keys");
    let text = format_settings(NEW_SUFFIX);
    assert_eq!(author.read_file("keys"), text);
    author.run_cdg("add keys");
    assert_synced(
        [&author, &redactor],
        "keys",
        &text.replace("KEY = ", "KEY: str = "),
    );
}

#[test]
fn a_typed_secret_with_a_correction_counts_as_one_text() {
    let (_cluster, author) = start_host();
    author.write_file("keys", "");
    author.run_cdg("status");
    let mut splices = Vec::new();
    for (offset, character) in (0..).zip(format_settings(OLD_SUFFIX).chars()) {
        if offset % 5 == 0 {
            splices.extend([(offset, 0, "?".to_owned()), (offset, 1, String::new())]);
        }
        splices.push((offset, 0, character.to_string()));
    }
    (author.open_replica())
        .write(|transaction| transaction.edit_file("keys", &splices, Unit::Scalar))
        .unwrap();
    let (redactor, text) = (redact_concurrently(&author), format_settings(NEW_SUFFIX));
    assert_eq!(author.read_file("keys"), text);
    author.run_cdg("add keys");
    // Another client has typed the replaced characters.
    author.run_cdg("resolve keys");
    assert_synced([&author, &redactor], "keys", &text);
}

#[test]
fn a_whole_secret_is_erased_beside_a_deleted_copy_or_after_a_part_was_written_again() {
    let secret = format!("{KEPT}.{OLD_SUFFIX}");
    for middle in [format!("{secret} {secret}\n"), format!("{KEPT}.\n")] {
        let (_cluster, author) = start_host();
        for text in [format!("{secret}\n"), middle, format!("{secret}\n")] {
            author.write_file("keys", text);
            author.run_cdg("sync");
        }
        let redactor = author.clone_thread("redactor");
        redactor.run_cdg(&format!("redact --text {secret}"));
        let expected = format!("{}\n", "*".repeat(secret.len()));
        assert_synced([&author, &redactor], "keys", &expected);
    }
}

#[test]
fn a_quarantined_file_keeps_its_converted_line_endings() {
    let (_cluster, author) = start_host();
    author.run_git("config core.autocrlf true");
    let convert_text = |text: String| text.replace('\n', "\r\n");
    author.write_file("keys", convert_text(format_settings(OLD_SUFFIX)));
    let redactor = redact_concurrently(&author);
    redactor.replace_text("keys", "DEBUG = 0\n", "DEBUG = 0\nRETRIES = 3\n");
    redactor.run_cdg("sync");
    assert_quarantined(&author, "keys");
    let text = format_settings(NEW_SUFFIX) + "RETRIES = 3\n";
    assert_eq!(author.read_file("keys"), convert_text(text));
}

#[test]
fn an_edit_that_is_unrecorded_when_the_redaction_arrives_is_quarantined_too() {
    for path in ["keys", "moved"] {
        let checkout = Checkout::create_thread();
        checkout.write_file("keys", format_settings(OLD_SUFFIX));
        redact_in_store(&checkout, &[&format!("{KEPT}.{OLD_SUFFIX}")]);
        checkout.rename_file("keys", path);
        checkout.replace_text(path, OLD_SUFFIX, "db2");
        checkout.replace_text("tax.py", "7", "8");
        checkout.run_cdg("merge main");
        let text = format_settings("db2");
        assert_eq!(
            checkout.run_json("status")["quarantined_paths"],
            json!([path])
        );
        assert_eq!(checkout.read_file(path), text);
        assert_eq!(
            checkout.run_cdg("show HEAD:tax.py"),
            checkout.read_file("tax.py")
        );
        assert_not_stored(&checkout, KEPT);
        checkout.run_cdg(&format!("add {path}"));
        assert_eq!(checkout.run_cdg(&format!("show HEAD:{path}")), text);
    }
}

#[test]
fn the_next_thread_keeps_the_quarantine() {
    let (_cluster, author) = start_host();
    author.write_file("keys", "KEY = ''\n");
    author.commit_all();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    redact_concurrently(&author);
    author.run_cdg("init --thread shop/next");
    assert_quarantined(&author, "keys");
    // A blocked checkout gives the file a base of its own.
    author.write_file("notes", "another-secret");
    author.run_failing("redact --text another-secret");
    for (from, to) in [("keys", "moved"), ("moved", "keys")] {
        author.rename_file(from, to);
        assert_quarantined(&author, to);
    }
    assert_not_stored(&author, KEPT);
    author.run_cdg("add keys");
    author.run_cdg("sync");
    assert_eq!(
        author.run_cdg("show HEAD:keys"),
        format_settings(NEW_SUFFIX)
    );
}

#[test]
fn a_part_of_the_kept_characters_is_masked_in_every_thread_until_add_records_them() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    redact_concurrently(&author);
    author.run_cdg("init --thread shop/next");
    let part = &KEPT[2..10];
    author.write_file("notes", format!("é{part}é\n"));
    author.write_file("cache.bin", format!("\0{part}\0"));
    author.run_failing("sync");
    assert_eq!(
        author.run_json("status")["quarantined_paths"],
        json!(["cache.bin", "keys", "notes"])
    );
    assert_eq!(author.run_cdg("show HEAD:notes"), "é********é\n");
    assert_not_stored(&author, part);

    author.run_cdg("add notes");
    author.write_file("copy", KEPT);
    author.run_failing("sync");
    assert_not_stored(&author, KEPT);

    author.run_cdg("add keys cache.bin copy");
    author.write_file("later", KEPT);
    author.run_cdg("sync");
    assert_eq!(author.run_cdg("show HEAD:later"), KEPT);
    assert_eq!(author.run_shell("ls .git/cdg/quarantine"), "");
}

#[test]
fn kept_characters_that_another_recorded_file_has_quarantine_nothing_else() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    author.write_file("public", &KEPT[..9]);
    redact_concurrently(&author);
    author.write_file("notes", &KEPT[..9]);
    assert_quarantined(&author, "keys");
    assert_eq!(author.run_cdg("show HEAD:notes"), KEPT[..9]);
}

#[test]
fn restore_keeps_only_the_digest_of_the_whole_text() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    redact_concurrently(&author);
    author.run_cdg("restore keys");
    author.run_cdg("init --thread shop/next");
    author.write_file("part", &KEPT[..8]);
    author.write_file("whole", format!("{KEPT}.{NEW_SUFFIX}"));
    assert_quarantined(&author, "whole");
    assert_not_stored(&author, KEPT);
}

#[test]
fn a_watcher_reports_a_quarantined_file() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format_settings(OLD_SUFFIX));
    redact_concurrently(&author);
    let watcher = author.start_watcher();
    assert_eq!(watcher.wait_for_event("quarantined")["path"], "keys");
}
