//! A redaction erases the secret and nothing else.

use super::{SECRET, assert_not_stored, mask_texts, redact_in_store};
use crate::fixture::{Checkout, TAX_SOURCE, THREAD};
use crate::syncing::start_host;

const OLD_KEY: &str = "XX.Qm7xT2pLw9Rk4ZsB.Xy12Zz99Lk";
const NEW_KEY: &str = "YY.Hn3cV8yDu5Ge1JaF.Wb6oK0iNr2";

#[test]
fn the_replacement_of_a_secret_keeps_its_punctuation() {
    for is_range in [false, true] {
        let checkout = Checkout::create_thread();
        checkout.write_file("keys", format!("KEY = {OLD_KEY}\n"));
        let fork = checkout.create_fork("fork");
        checkout.replace_text("keys", OLD_KEY, NEW_KEY);
        fork.run_cdg(&match is_range {
            true => format!("redact --path keys --offset 6 --length {}", OLD_KEY.len()),
            false => format!("redact --thread-only --text {OLD_KEY}"),
        });
        assert_eq!(checkout.read_file("keys"), format!("KEY = {NEW_KEY}\n"));
        assert_eq!(
            fork.read_file("keys"),
            "KEY = **.****************.**********\n"
        );
        assert_not_stored(&checkout, "Qm7xT2pLw9Rk4ZsB");
    }
}

#[test]
fn a_replacement_in_another_thread_of_the_same_commit_is_kept() {
    let first = Checkout::create_repository();
    first.write_file("keys", format!("KEY = {OLD_KEY}\n"));
    first.commit_all();
    first.init_thread();
    first.replace_text("keys", OLD_KEY, NEW_KEY);
    first.run_git("worktree add -q ../second");
    let second = first.get_sibling("second");
    second.run_cdg("init --thread shop/second");
    second.run_failing(&format!("redact --text {OLD_KEY}"));
    assert_eq!(first.read_file("keys"), format!("KEY = {NEW_KEY}\n"));
    assert_not_stored(&first, "Qm7xT2pLw9Rk4ZsB");
}

#[test]
fn a_replacement_in_a_thread_that_only_the_cluster_has_is_kept() {
    let (_cluster, first) = start_host();
    first.write_file("keys", format!("KEY = {OLD_KEY}\n"));
    first.commit_all();
    first.run_cdg("init --thread shop/first");
    let second = first.clone_repository("second", "--quiet");
    second.run_cdg("init --thread shop/second");
    second.replace_text("keys", OLD_KEY, NEW_KEY);
    second.run_cdg("sync");
    first.run_cdg(&format!("redact --text {OLD_KEY}"));
    second.run_cdg("sync");
    assert_eq!(second.read_file("keys"), format!("KEY = {NEW_KEY}\n"));
    assert_not_stored(&second, "Qm7xT2pLw9Rk4ZsB");
}

#[test]
fn a_long_part_that_the_replacement_shares_is_kept_and_reported() {
    let checkout = Checkout::create_thread();
    checkout.write_file("keys", format!("KEY = {SECRET}-v1\n"));
    checkout.run_cdg("status");
    checkout.replace_text("keys", "v1", "v2");
    let output = checkout.run_failing(&format!("redact --thread-only --text {SECRET}-v1"));
    assert!(
        output.contains(r#"file "keys" on branch "main""#),
        "{output}"
    );
    assert_eq!(checkout.read_file("keys"), format!("KEY = {SECRET}-v2\n"));
    checkout.run_cdg(&format!(
        "redact --path keys --offset 6 --length {}",
        SECRET.len()
    ));
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn a_key_that_replaces_one_of_small_pieces_is_recorded() {
    let checkout = Checkout::create_thread();
    let text = format!("FIRST = '{OLD_KEY}'\nDEBUG = 0\nSECOND = '{SECRET}'\n");
    checkout.write_file("keys", "");
    let splices = Vec::from_iter(
        (0..text.len())
            .step_by(3)
            .map(|offset| (offset as u64, 0, &text[offset..text.len().min(offset + 3)])),
    );
    (checkout.open_replica())
        .write(|transaction| transaction.edit_file("keys", &splices, cdg_core::Unit::Scalar))
        .unwrap();
    checkout.run_cdg("merge main");
    redact_in_store(&checkout, &[OLD_KEY, SECRET]);
    checkout.replace_text("keys", OLD_KEY, NEW_KEY);
    checkout.run_cdg("merge main");
    let expected = mask_texts(&text.replace(OLD_KEY, NEW_KEY), &[SECRET]);
    assert_eq!(checkout.read_file("keys"), expected);
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn a_key_that_replaces_one_of_unordered_pieces_of_several_actors_is_recorded() {
    for new_key in [NEW_KEY.to_owned(), format!("{NEW_KEY}9z")] {
        let checkout = Checkout::create_thread();
        let text = format!("FIRST = '{OLD_KEY}'\nDEBUG = 0\nSECOND = '{SECRET}'\n");
        checkout.write_file("keys", "");
        checkout.run_cdg("status");
        let mut replicas = [checkout.open_replica(), checkout.open_replica()];
        for offset in (0..text.len()).step_by(3).rev() {
            let splices = [(0, 0, &text[offset..text.len().min(offset + 3)])];
            replicas[offset % 2]
                .write(|transaction| {
                    transaction.edit_file("keys", &splices, cdg_core::Unit::Scalar)
                })
                .unwrap();
        }
        checkout.run_cdg("merge main");
        redact_in_store(&checkout, &[OLD_KEY, SECRET]);
        checkout.replace_text("keys", OLD_KEY, &new_key);
        checkout.run_cdg("merge main");
        let expected = mask_texts(&text.replace(OLD_KEY, &new_key), &[SECRET]);
        assert_eq!(checkout.read_file("keys"), expected);
        checkout.run_cdg("resolve keys");
        assert_eq!(checkout.run_cdg("show HEAD:keys"), expected);
        assert_not_stored(&checkout, SECRET);
    }
}

#[test]
fn an_unsynced_replacement_keeps_its_punctuation() {
    for (is_imported, suffix) in [(false, ""), (true, ""), (false, "DEBUG = 0\n")] {
        let (_cluster, author) = start_host();
        author.write_file("keys", format!("KEY = {OLD_KEY}\nOTHER = {SECRET}\n"));
        if is_imported {
            author.commit_all();
            author.run_cdg("init --thread shop/first");
        }
        author.run_cdg("sync");
        let thread = if is_imported { "shop/first" } else { THREAD };
        author.run_cdg(&format!("clone {thread} ../redactor"));
        let redactor = author.get_sibling("redactor");
        author.replace_text("keys", OLD_KEY, NEW_KEY);
        author.run_cdg("status");
        for text in [OLD_KEY, SECRET] {
            redactor.run_cdg(&format!("redact --text {text}"));
        }
        author.write_file("keys", author.read_file("keys") + suffix);
        let expected = mask_texts(&author.read_file("keys"), &[SECRET]);
        for checkout in [&author, &author, &redactor, &author] {
            checkout.run_cdg("sync");
            assert_eq!(checkout.read_file("keys"), expected);
        }
        assert_not_stored(&redactor, "Qm7xT2pLw9Rk4ZsB");
    }
}

#[test]
fn the_redaction_of_an_unreferenced_blob_keeps_the_replacement_of_an_unsynced_thread() {
    let (_cluster, author) = start_host();
    let old_key = format!("live-eu-west-production-billing-{SECRET}");
    author.run_cdg("sync");
    author.run_cdg(&format!("clone {THREAD} ../redactor"));
    let leaked = author.clone_repository("leaked", "--quiet");
    leaked.write_file("keys", format!("KEY = {old_key}\n"));
    leaked.commit_all();
    leaked.run_cdg("init --thread shop/leaked");
    leaked.run_cdg("sync");
    leaked.run_cdg("threads delete shop/leaked --yes");
    let second = leaked.clone_repository("second", "--quiet");
    second.run_cdg("init --thread shop/second");
    second.replace_text("keys", SECRET, "Hn3cV8yDu5Ge1JaF");
    second.run_cdg("status");
    let expected = second.read_file("keys");
    (author.get_sibling("redactor")).run_cdg(&format!("redact --text {old_key}"));
    for _ in 0..2 {
        assert!(second.run_failing("sync").contains("quarantined"));
        assert_eq!(second.read_file("keys"), expected);
    }
    second.run_cdg("add keys");
    second.run_cdg("sync");
    second.run_cdg("clone shop/second ../reader");
    assert_eq!(second.get_sibling("reader").read_file("keys"), expected);
}

#[test]
fn an_edit_in_another_thread_does_not_upload_most_of_a_redacted_range_again() {
    let (_cluster, first) = start_host();
    let url = format!("postgres://admin:{SECRET}@staging");
    first.write_file("keys", format!("URL = {url}\n"));
    first.commit_all();
    first.run_cdg("init --thread shop/first");
    let second = first.clone_repository("second", "--quiet");
    second.run_cdg("init --thread shop/second");
    second.replace_text("keys", "staging", "production");
    second.run_cdg("sync");
    first.run_cdg(&format!(
        "redact --path keys --offset 6 --length {}",
        url.len()
    ));
    for _ in 0..2 {
        assert!(second.run_failing("sync").contains("quarantined"));
    }
    assert!(!second.run_cdg("show HEAD:keys").contains(SECRET));
}

#[test]
fn an_unsynced_edit_does_not_keep_most_of_a_secret() {
    let (_cluster, author) = start_host();
    author.write_file("keys", format!("KEY = {SECRET}-v1\n"));
    author.run_cdg("sync");
    author.run_cdg(&format!("clone {THREAD} ../redactor"));
    author.replace_text("keys", "v1", "v2");
    author.run_cdg("status");
    (author.get_sibling("redactor")).run_cdg(&format!("redact --text {SECRET}-v1"));
    assert!(author.run_failing("sync").contains("quarantined"));
    assert!(!author.run_cdg("show HEAD:keys").contains(SECRET));
    assert_not_stored(&author, SECRET);
}

#[test]
fn a_range_counts_in_the_file_on_disk() {
    let (_cluster, checkout) = start_host();
    checkout.run_git("switch -qc feature");
    let text = format!("{SECRET}\n{TAX_SOURCE}");
    checkout.write_file("tax.py", &text);
    checkout.run_cdg("sync");
    let mut replica = checkout.open_replica();
    replica.switch_branch(&checkout.get_branch()).unwrap();
    let splices = [(0, 0, "# header\n")];
    (replica
        .write(|transaction| transaction.edit_file("tax.py", &splices, cdg_core::Unit::Scalar)))
    .unwrap();
    checkout.run_cdg(&format!("redact --path tax.py --length {}", SECRET.len()));
    let expected = format!("# header\n{}", mask_texts(&text, &[SECRET]));
    assert_eq!(checkout.read_file("tax.py"), expected);
}

#[test]
fn a_range_after_converted_line_endings_is_refused() {
    let checkout = Checkout::create_repository().clone_repository("crlf", "-c core.autocrlf=true");
    checkout.init_thread();
    let output = checkout.run_failing("redact --path tax.py --offset 16 --length 7");
    assert!(output.contains("ambiguous"), "{output}");
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), TAX_SOURCE);
}

#[test]
fn a_redaction_stays_in_its_project() {
    let (_cluster, checkout) = start_host();
    checkout.run_failing("redact --text add_tax");
    assert!(!checkout.read_file("tax.py").contains("add_tax"));
    checkout.run_git("restore tax.py");
    checkout.run_cdg("init --thread billing/tax");
    let (_other_cluster, other) = start_host();
    let mut misconfigured = checkout.clone();
    misconfigured.endpoint = other.endpoint;
    misconfigured.run_failing("sync");
    misconfigured.run_failing("clone billing/tax ../reader");
    checkout.run_cdg("sync --prune");
    checkout.run_cdg("clone billing/tax ../reader");
    assert_eq!(
        checkout.get_sibling("reader").read_file("tax.py"),
        TAX_SOURCE
    );
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), TAX_SOURCE);
}

#[test]
fn the_redaction_of_another_thread_keeps_an_edit_of_ordinary_asterisks() {
    let (_cluster, first) = start_host();
    first.write_file("main.c", format!("{SECRET}\n/* Settings ************/\n"));
    first.commit_all();
    first.run_cdg(&format!("init --thread {THREAD}-first"));
    let second = first.clone_repository("second", "--quiet");
    second.run_cdg(&format!("init --thread {THREAD}-second"));
    second.run_cdg("sync");
    first.run_cdg(&format!("redact --path main.c --length {}", SECRET.len()));
    let fork = second.create_fork("fork");
    second.run_cdg("sync");
    fork.replace_text("main.c", "************/", "of a shop. */");
    let expected = mask_texts(&fork.read_file("main.c"), &[SECRET]);
    fork.run_cdg("sync");
    assert_eq!(fork.read_file("main.c"), expected);
}

#[test]
fn a_secret_that_stays_between_new_separators_is_reported() {
    let checkout = Checkout::create_thread();
    checkout.write_file("keys", "KEY = 7GH2K-QW9XP-LM4ZT-88RVB\n");
    checkout.run_cdg("status");
    checkout.write_file("keys", "KEY = 7GH2K QW9XP LM4ZT 88RVB\n");
    let output = checkout.run_failing("redact --thread-only --text 7GH2K-QW9XP-LM4ZT-88RVB");
    assert!(output.contains("that part was kept"), "{output}");
}

#[test]
fn a_removed_file_loses_a_reformatted_secret_but_keeps_a_replacement() {
    for (secret, edited, expected) in [
        (
            "correct horse battery",
            "correct-horse-battery",
            "*******-*****-*******",
        ),
        (
            "postgres-admin",
            "config.postgres.admin",
            "config.postgres.admin",
        ),
        ("postgres-admin", "postgres.admin", "postgres.admin"),
        (OLD_KEY, NEW_KEY, NEW_KEY),
    ] {
        let checkout = Checkout::create_thread();
        for value in [secret, edited] {
            checkout.write_file("keys", format!("KEY = {value}\n"));
            checkout.run_cdg("status");
        }
        let version = checkout.open_replica().get_head().unwrap();
        std::fs::remove_file(checkout.root.join("keys")).unwrap();
        let mut command =
            checkout.create_command(crate::fixture::BINARY, "redact --thread-only --text");
        let status = command.arg(secret).output().unwrap().status;
        assert_eq!(status.success(), secret != "postgres-admin");
        let text = checkout
            .open_replica()
            .get_document()
            .read_file(&version, "keys");
        assert_eq!(text.unwrap(), format!("KEY = {expected}\n"));
    }
}
