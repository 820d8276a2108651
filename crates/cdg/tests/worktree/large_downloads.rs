//! A watcher whose store gains many deltas at once.

use cdg_client::Transaction;
use cdg_core::Unit;
use cdg_delta::{FileMode, Role};
use serde_json::json;

use crate::fixture::{Checkout, TAX_SOURCE};
use crate::syncing::start_host;

/// More than a checkout syncs one by one.
const FILE_COUNT: usize = 1_100;
const SPLICE_COUNT: u64 = 10_000;

fn write_large_change(transaction: &mut Transaction<'_>) -> cdg_core::Result<()> {
    for index in 0..FILE_COUNT {
        let (path, text) = (format!("new/{index}.txt"), format!("{index}\n"));
        transaction.create_file(&path, &text, FileMode::Regular)?;
    }
    transaction.create_file("lines.txt", "", FileMode::Regular)?;
    for _ in 0..SPLICE_COUNT {
        transaction.edit_file("lines.txt", &[(0, 0, "line\n")], Unit::Scalar)?;
    }
    Ok(())
}

#[test]
fn the_files_are_reported_and_then_their_conflicts() {
    let checkout = Checkout::create_thread();
    let base = checkout.open_replica().get_head().unwrap();
    let offset = TAX_SOURCE.find('7').unwrap() as u64;
    let watcher = checkout.start_watcher();
    let write_rate = |rate: &str, is_large: bool| {
        let result = (checkout.open_replica()).write_at(Some(&base), |transaction| {
            transaction.edit_file("tax.py", &[(offset, 1, rate)], Unit::Scalar)?;
            match is_large {
                true => write_large_change(transaction),
                false => Ok(()),
            }
        });
        result.unwrap();
        watcher.wait_for_event("updated")["paths"].take()
    };
    assert_eq!(write_rate("18", false), json!(["tax.py"]));

    let updated_paths = write_rate("29", true);
    assert_eq!(updated_paths.as_array().unwrap().len(), FILE_COUNT + 2);
    let mut replica = checkout.open_replica();
    let head = replica.get_head().unwrap();
    for path in updated_paths.as_array().unwrap() {
        let path = path.as_str().unwrap();
        let expected = replica.get_document().read_file(&head, path).unwrap();
        assert_eq!(checkout.read_file(path), expected, "{path}");
    }
    let status = checkout.run_json("status");
    assert_eq!(status["conflicted_paths"], json!(["tax.py"]));
    assert_eq!(
        watcher.wait_for_event("conflicted")["paths"],
        json!(["tax.py"])
    );
}

#[test]
fn a_file_that_git_no_longer_tracks_is_private_at_once() {
    let (_cluster, host_checkout) = start_host();
    let mut writer = Checkout::create_repository();
    writer.endpoint = host_checkout.endpoint;
    writer.write_file(".gitignore", "local.cfg\n");
    writer.write_file("local.cfg", "public\n");
    writer.run_git("add -f local.cfg");
    writer.commit_all();
    writer.init_thread();
    writer.run_cdg("sync");
    let mut reader = writer.clone_thread("reader");
    reader.endpoint = None;
    let (mut replica, watcher) = (reader.open_replica(), reader.start_watcher());

    let result = replica.write(|transaction| {
        let statement = "Tracked files:\n-\"local.cfg\"";
        transaction.append_message(Role::System, statement, None, Some("tracked:0"))?;
        write_large_change(transaction)
    });
    result.unwrap();
    watcher.wait_for_event("updated");
    reader.write_file("local.cfg", "public\nprivate\n");
    reader.run_cdg("status");

    let head = replica.get_head().unwrap();
    let text = replica.get_document().read_file(&head, "local.cfg");
    assert_eq!(text.unwrap(), "public\n");
}
