//! Several git checkouts of one thread, with random edits, git commands, copies and syncs. Every
//! line is unique, and edits only insert. `CDG_SEED_COUNT` runs more seeds.

use std::collections::BTreeMap;

use rand::prelude::*;
use serde_json::Value;

use crate::fixture::{BINARY, Checkout};

const PATHS: [&str; 3] = ["a.txt", "b.txt", "c.txt"];
const GIT_COMMANDS: [&str; 15] = [
    "git commit -qam work",
    "git commit -qam work --amend",
    "git add -u",
    "git status",
    "git stash",
    "git stash pop",
    "git restore a.txt",
    "git reset --hard",
    "git reset --soft origin/main",
    "git switch topic || git switch -c topic",
    "git switch main",
    "git merge --no-edit topic || git merge --abort",
    "git pull --no-rebase --no-edit || git merge --abort",
    "git pull --rebase --autostash || git rebase --abort",
    "git fetch && git checkout origin/main -- b.txt",
];

fn plan_insertion(
    checkout: &Checkout,
    path: &str,
    line: &str,
    random: &mut StdRng,
) -> (String, String) {
    let text = checkout.read_file(path);
    let anchor = text
        .split_inclusive('\n')
        .filter(|line| line.starts_with("base"))
        .choose(random)
        .unwrap();
    (anchor.to_owned(), format!("{anchor}{line}\n"))
}

fn count_lines(checkout: &Checkout) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for line in PATHS.map(|path| checkout.read_file(path)).concat().lines() {
        *counts.entry(line.to_owned()).or_default() += 1;
    }
    counts
}

/// A sync may add lines that a person or an agent wrote, and may change nothing else.
fn check_sync(checkout: &Checkout, log: &[String]) {
    let before = count_lines(checkout);
    checkout.run_cdg("sync");
    let mut after = count_lines(checkout);
    after.retain(|line, count| {
        let is_edit = (line.starts_with("agent ") || line.starts_with("person "))
            && line.split(' ').count() == 2;
        before.contains_key(line) || !is_edit || *count > 1
    });
    let mut lines = before.keys().chain(after.keys());
    assert_eq!(
        lines.find(|line| before.get(*line) != after.get(*line)),
        None,
        "{log:#?}"
    );
    for path in PATHS {
        assert_eq!(
            checkout.run_cdg(&format!("show HEAD:{path}")),
            checkout.read_file(path),
            "{log:#?}"
        );
    }
}

/// A line may have lost its link on the way through git, but may not have a wrong one.
fn check_causes(checkout: &Checkout, log: &[String]) {
    for path in PATHS {
        let blame = checkout.get_blame(path);
        for line in blame["lines"].as_array().unwrap() {
            let is_cause = |message: &&Value| message["message"] == line["message"];
            let cause = blame["messages"]
                .as_array()
                .unwrap()
                .iter()
                .find(is_cause)
                .unwrap();
            let is_stated = cause["text"]
                .as_str()
                .unwrap()
                .contains(line["text"].as_str().unwrap());
            assert!(
                cause["role"] != "tool" || is_stated,
                "{line} {cause} {log:#?}"
            );
        }
    }
}

fn run_workflow(endpoint: cdg_testkit::Endpoint, seed: u64) {
    let (mut random, mut origin) = (StdRng::seed_from_u64(seed), Checkout::create_repository());
    origin.endpoint = Some(endpoint);
    for path in PATHS {
        origin.write_file(
            path,
            String::from_iter((0..30).map(|_| format!("base {:016x}\n", random.random::<u64>()))),
        );
    }
    origin.commit_all();
    let checkouts = ["owner", "first", "second"].map(|name| origin.clone_repository(name, ""));
    checkouts[0].run_cdg(&format!("init --thread shop/{seed}"));
    checkouts[0].run_cdg("sync");
    checkouts[1..]
        .iter()
        .for_each(|guest| drop(guest.run_cdg(&format!("clone shop/{seed} ."))));
    let mut log = vec![format!("seed {seed}")];
    for _ in 0..50 {
        let (index, path) = (
            random.random_range(0..checkouts.len()),
            *PATHS.choose(&mut random).unwrap(),
        );
        let (checkout, tag) = (
            &checkouts[index],
            format!("{:016x}", random.random::<u64>()),
        );
        let action = *[
            "agent", "agent", "person", "person", "upstream", "git", "git", "git", "git", "sync",
            "sync", "sync", "copy",
        ]
        .choose(&mut random)
        .unwrap();
        let command = GIT_COMMANDS.choose(&mut random).unwrap();
        log.push(format!(
            "{index}: {}",
            if action == "git" {
                command.to_string()
            } else {
                format!("{action} {tag} {path}")
            }
        ));
        let target = if action == "upstream" {
            &origin
        } else {
            checkout
        };
        let (old, new) = plan_insertion(target, path, &format!("{action} {tag}"), &mut random);
        match action {
            "agent" => checkout
                .start_agent("claude")
                .with_field("session_id", tag.clone())
                .run_edit(&tag, path, &old, &new),
            "person" => checkout.replace_text(path, &old, &new),
            "upstream" => {
                origin.replace_text(path, &old, &new);
                origin.commit_all();
            }
            // Git may refuse the command, or stop at a conflict.
            "git" => drop(
                checkout
                    .create_command("sh", "-c")
                    .arg(command)
                    .output()
                    .unwrap(),
            ),
            "copy" => drop(
                checkout
                    .run_shell("root=$PWD; cd ..; cp -a $root copy; rm -rf $root; mv copy $root"),
            ),
            _ => check_sync(checkout, &log),
        }
    }
    for checkout in checkouts.iter().chain(&checkouts) {
        log.push(format!("{}: final sync", checkout.root.display()));
        check_sync(checkout, &log);
    }
    checkouts
        .iter()
        .for_each(|checkout| check_causes(checkout, &log));
}

#[test]
fn no_line_is_lost_doubled_or_carried_by_another_checkouts_git() {
    let seed_count = std::env::var("CDG_SEED_COUNT").map_or(4, |count| count.parse().unwrap());
    let cluster = cdg_testkit::Cluster::start(BINARY, 1).unwrap();
    let endpoint = &cluster.get_endpoint();
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || {
                (first_seed..seed_count)
                    .step_by(4)
                    .for_each(|seed| run_workflow(endpoint.clone(), seed))
            });
        }
    });
}
