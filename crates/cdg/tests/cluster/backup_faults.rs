//! Backups and restores on a disk that fails, and after interruptions.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use cdg_testkit::{Cluster, run_command};
use serde_json::Value;

use crate::support::{
    BINARY, THREAD, create_command, expect_command_error, start_cluster, upload_message,
};

fn create_backup_command(cluster: &Cluster, keep_count: usize) -> Command {
    let arguments = format!("backup --timeout 100s --keep {keep_count}");
    let mut command = create_command(&cluster.get_endpoint(), &arguments);
    command.arg(cluster.get_scratch_path("backup"));
    command
}

/// `options` precede the others.
fn create_restore_command(cluster: &Cluster, program: &str, options: &[&str]) -> Command {
    let mut command = Command::new(program);
    command
        .args(options)
        .args(["cluster", "restore", "--node=127.0.0.1:10"]);
    command
        .arg("--backup")
        .arg(cluster.get_scratch_path("backup"));
    command
        .arg("--output-dir")
        .arg(cluster.get_scratch_path("restored"));
    command
}

/// Returns a cluster whose backup has `generation_count` generations.
fn start_with_backups(generation_count: usize) -> Cluster {
    let cluster = start_cluster();
    for generation in 0..generation_count {
        upload_message(&cluster.get_endpoint(), THREAD, &generation.to_string());
        run_command(&mut create_backup_command(&cluster, generation_count)).unwrap();
    }
    cluster
}

fn list_paths(directory: impl AsRef<Path>) -> Vec<PathBuf> {
    Vec::from_iter(
        fs::read_dir(directory)
            .unwrap()
            .map(|entry| entry.unwrap().path()),
    )
}

#[test]
fn base_of_a_temporarily_unreadable_page_is_not_pruned() {
    let cluster = start_with_backups(2);
    let paths = list_paths(cluster.get_scratch_path("backup/pages"))
        .into_iter()
        .flat_map(list_paths);
    let pages = paths.map(|path| (fs::read(&path).unwrap(), path));
    let derived_pages = Vec::from_iter(pages.filter(|(content, _)| content[0] == 0xff));
    assert!(!derived_pages.is_empty());
    for (content, path) in &derived_pages {
        fs::write(path, &content[..content.len() - 1]).unwrap();
    }
    upload_message(&cluster.get_endpoint(), THREAD, "last");
    let result = run_command(&mut create_backup_command(&cluster, 2));
    for (content, path) in &derived_pages {
        fs::write(path, content).unwrap();
    }
    run_command(create_restore_command(&cluster, BINARY, &[]).arg("--generation=2")).unwrap();
    assert!(result.unwrap_err().to_string().contains("none was pruned"));
    run_command(&mut create_backup_command(&cluster, 3)).unwrap();
    assert_eq!(
        list_paths(cluster.get_scratch_path("backup/generations")).len(),
        3
    );
}

#[test]
fn files_of_interrupted_writes_are_deleted() {
    let cluster = start_with_backups(1);
    let paths = [
        "backup/pages/7f/.tmpAbC123",
        "backup/generations/.tmpAbC123",
    ]
    .map(|path| cluster.get_scratch_path(path));
    for path in &paths {
        fs::write(path, "erased text").unwrap();
    }
    run_command(&mut create_backup_command(&cluster, 1)).unwrap();
    assert_eq!(paths.map(|path| path.exists()), [false; 2]);
}

#[test]
fn manifest_without_a_shard_is_refused() {
    let cluster = start_with_backups(1);
    let path = cluster.get_scratch_path("backup/generations/1.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["shards"].as_array_mut().unwrap().pop();
    fs::write(path, manifest.to_string()).unwrap();
    expect_command_error(
        &mut create_restore_command(&cluster, BINARY, &[]),
        "the manifest is damaged",
    );
}

#[test]
fn failed_restore_can_be_repeated() {
    let cluster = start_with_backups(1);
    let [pages, moved_pages] = ["backup/pages", "pages"].map(|path| cluster.get_scratch_path(path));
    fs::rename(&pages, &moved_pages).unwrap();
    expect_command_error(
        &mut create_restore_command(&cluster, BINARY, &[]),
        "failed to read",
    );
    fs::rename(moved_pages, pages).unwrap();
    run_command(&mut create_restore_command(&cluster, BINARY, &[])).unwrap();
}

#[test]
fn restore_raises_the_soft_limit_on_open_files() {
    let cluster = start_with_backups(1);
    let options = ["-c", r#"ulimit -S -n 5 && exec "$0" "$@""#, BINARY];
    run_command(&mut create_restore_command(&cluster, "sh", &options)).unwrap();
}
