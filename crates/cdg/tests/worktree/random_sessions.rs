//! Random edits, moves and removals in three directories that merge each other. The paths are few,
//! so collisions are frequent. `CDG_SEED_COUNT` runs more seeds.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout, save_file};
use crate::holds::resolve_holds;

const BRANCHES: [&str; 3] = ["main", "first", "second"];
const PATHS: [&str; 6] = ["a", "b", "a/b", "a/c", "b/c/d", "e"];

type Files = BTreeMap<String, Vec<u8>>;

fn read_disk_files(directory: &Path, prefix: &str) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let path = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_file() {
            files.insert(path, fs::read(entry.path()).unwrap());
        } else if !path.starts_with('.') {
            files.extend(read_disk_files(&entry.path(), &format!("{path}/")));
        }
    }
    files
}

/// Reads the head of `branch` with its holds.
fn read_branch_files(checkout: &Checkout, branch: &str) -> Files {
    let mut replica = checkout.open_replica();
    let mut head = replica.switch_branch(branch).unwrap().to_vec();
    let document = replica.get_document();
    for hold in cdg_worktree::list_holds(document, branch).unwrap() {
        head.extend(hold.tip.iter());
    }
    let entries = document.list_files(&head).unwrap().into_iter();
    entries
        .map(|entry| {
            (
                entry.path.to_string(),
                document.read_file_bytes(&head, &entry.path).unwrap().into(),
            )
        })
        .collect()
}

/// Fails when the chosen path is occupied by the other kind of entry, as it would for a user.
fn change_random_file(root: &Path, random: &mut StdRng) -> std::io::Result<()> {
    let target = root.join(PATHS.choose(random).unwrap());
    let line = format!("line{}\n", random.random::<u32>());
    let existing = read_disk_files(root, "").into_iter().choose(random);
    match (
        existing.map(|(path, bytes)| (root.join(path), bytes)),
        random.random_range(0..10),
    ) {
        (Some((path, bytes)), 0..=2) => save_file(&path, [&bytes, line.as_bytes()].concat()),
        (Some((path, _)), 3) => save_file(&path, [0xff, random.random()]),
        (Some((path, _)), 4 | 5) => fs::remove_file(path),
        (Some((path, _)), 6 | 7) => {
            fs::create_dir_all(target.parent().unwrap()).and_then(|()| fs::rename(path, target))
        }
        _ => fs::create_dir_all(target.parent().unwrap()).and_then(|()| save_file(&target, line)),
    }
}

fn run_session(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let main = Checkout::create_thread();
    let checkouts = [
        main.clone(),
        main.create_fork(BRANCHES[1]),
        main.create_fork(BRANCHES[2]),
    ];
    for step in 0..40 {
        let index = random.random_range(0..BRANCHES.len());
        let (checkout, context) = (&checkouts[index], format!("seed {seed}, step {step}"));
        for _ in 0..random.random_range(1..4) {
            change_random_file(&checkout.root, &mut random).ok();
        }
        let assert_recorded = || {
            let recorded = read_branch_files(checkout, BRANCHES[index]);
            assert_eq!(recorded, read_disk_files(&checkout.root, ""), "{context}");
        };
        assert_recorded();
        if step % 4 == 3 {
            resolve_holds(checkout, step % 8 == 3);
            assert_recorded();
        }
        if random.random() {
            let arguments = format!("merge --json {}", BRANCHES.choose(&mut random).unwrap());
            let output = checkout
                .create_command(BINARY, &arguments)
                .output()
                .unwrap();
            let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            assert_eq!(
                result["checkout"]["blocked_files"],
                json!([]),
                "{context}: {output:?}"
            );
            assert_recorded();
            assert_eq!(
                checkout.run_json("status")["version"],
                result["version"],
                "{context}"
            );
        }
    }
}

#[test]
fn the_disk_and_the_thread_agree_after_random_changes_and_merges() {
    let seed_count = std::env::var("CDG_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || (first_seed..seed_count).step_by(4).for_each(run_session));
        }
    });
}
