//! Saves of text that an editor read before a remote change reached the disk.

use std::fs;
use std::process::Stdio;

use crate::fixture::{BINARY, Checkout};
use crate::syncing::start_host;

const PATH: &str = "files/0";
const APPENDED_TEXTS: [&str; 4] = ["first", "first remote", "own first", "own first remote"];

/// A remote checkout changes `file_count` files, `receive_change` writes them here, and then one is
/// saved. `texts` are the base, remote, saved and expected texts, with one word for each line.
fn check_save(texts: [&str; 4], file_count: usize, receive_change: impl Fn(&Checkout)) {
    let [base_text, remote_text, saved_text, expected] =
        texts.map(|words| words.replace(' ', "\n") + "\n");
    let (_cluster, remote) = start_host();
    let upload_text = |text: &str| {
        (0..file_count).for_each(|index| remote.write_file(&format!("files/{index}"), text));
        run_sync(&remote);
    };
    upload_text(&base_text);
    let local = remote.clone_thread("local");
    upload_text(&remote_text);
    receive_change(&local);
    local.write_file(PATH, saved_text);
    for checkout in [&local, &remote] {
        run_sync(checkout);
        assert_eq!(checkout.read_file(PATH), expected);
    }
}

fn run_sync(checkout: &Checkout) {
    checkout.run_cdg("sync");
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_also_moves_a_line() {
    check_save(
        [
            "a b c d e f",
            "a c remote d b e f",
            "a b c d e f own",
            "a c remote d b e f own",
        ],
        1,
        run_sync,
    );
}

#[test]
fn a_stale_save_keeps_a_remote_block_with_an_equal_closing_brace() {
    check_save(
        ["a b", "a b remote{ }", "own{ } a b", "own{ } a b remote{ }"],
        1,
        run_sync,
    );
}

#[test]
fn a_stale_save_keeps_a_remote_change_of_many_files() {
    check_save(APPENDED_TEXTS, 100, run_sync);
}

#[test]
fn the_second_save_after_a_remote_change_of_many_files_is_not_stale() {
    check_save(
        ["first", "first remote", "own first", "own first"],
        100,
        |local| {
            run_sync(local);
            local.write_file(PATH, "first\n");
            run_sync(local);
        },
    );
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_a_killed_sync_wrote() {
    check_save(APPENDED_TEXTS, 60, |local| {
        let mut command = local.create_command(BINARY, "sync");
        command.env("RAYON_NUM_THREADS", "1").stdout(Stdio::null());
        let mut process = command.spawn().unwrap();
        while !fs::read_to_string(local.root.join(PATH)).is_ok_and(|text| text.contains("remote"))
            && process.try_wait().unwrap().is_none()
        {}
        process.kill().unwrap();
        process.wait().unwrap();
        local.run_cdg("status");
    });
}
