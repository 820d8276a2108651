//! Three branches make equal and different edits of unique lines, and merge each other.
//!
//! `CDG_SEED` sets the first seed and `CDG_SEED_COUNT` the number of seeds.

use std::collections::BTreeSet;

use cdg_core::Writer;
use cdg_graph::ActorId;
use rand::prelude::*;

use crate::Fixture;

const BRANCHES: [&str; 3] = ["main", "fork", "other"];

/// Each line is one unique character, so a merge cannot divide it.
fn check_seed(seed: u64) -> Result<(), String> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut fixture = Fixture::with_text("0\n1\n2\n3\n");
    BRANCHES[1..]
        .iter()
        .for_each(|branch| fixture.create_branch(branch));
    let (mut deleted_lines, mut log) = (BTreeSet::new(), String::new());
    for line in 'a'..'l' {
        let mut branches = BRANCHES;
        branches.shuffle(rng);
        let texts = branches.map(|branch| {
            fixture.writer.set_branch(branch);
            fixture.read_text("a")
        });
        if rng.random_bool(0.45) {
            let Some(anchor) = texts[0].chars().filter(|value| *value != '\n').choose(rng) else {
                break;
            };
            let new_text = format!("{line}\n");
            let splices = [(0, &*new_text), (0, &new_text), (2, &new_text), (2, "")];
            let &(delete_count, new_text) = splices.choose(rng).unwrap();
            deleted_lines.extend((delete_count > 0).then_some(anchor));
            for (branch, text) in branches.iter().zip(&texts).take(rng.random_range(1..=2)) {
                if let Some(offset) = text.find(&format!("{anchor}\n")) {
                    fixture.writer = Writer::new(ActorId(rng.random()), "joelle", branch);
                    fixture.edit_head((offset as u64, delete_count, new_text));
                    log += &format!("edit {branch}: {:?}\n", fixture.read_text("a"));
                }
            }
            continue;
        }
        fixture.writer = Writer::new(ActorId(rng.random()), "joelle", branches[0]);
        fixture.merge_into(branches[0], branches[1]);
        let (head, merged) = (fixture.get_head(), fixture.read_text("a"));
        let marked = fixture
            .document
            .format_conflict_markers(&head, "a")
            .unwrap()
            .text;
        let marked = String::from_iter(marked.split_inclusive('\n').filter(|line| line.len() < 7));
        let conflict_count = fixture.list_conflicts().len();
        log += &format!(
            "merge {} into {}: {merged:?}, {conflict_count} conflicts {marked:?}\n",
            branches[1], branches[0]
        );
        if let Some(lost) = (texts[..2].concat().chars()).find(|value| {
            *value != '\n' && !deleted_lines.contains(value) && !merged.contains(*value)
        }) {
            return Err(format!("lost line {lost:?}\n{log}"));
        }
        if let Some(hidden) = merged.chars().find(|value| !marked.contains(*value)) {
            return Err(format!("markers omit line {hidden:?}\n{log}"));
        }
    }
    Ok(())
}

#[test]
fn merges_and_their_markers_keep_each_line_that_nobody_deleted() {
    let read_setting =
        |name, default| std::env::var(name).map_or(default, |value| value.parse::<u64>().unwrap());
    let first_seed = read_setting("CDG_SEED", 0);
    let seeds = first_seed..first_seed + read_setting("CDG_SEED_COUNT", 10_000);
    let failures =
        seeds.filter_map(|seed| Some(format!("seed {seed}: {}", check_seed(seed).err()?)));
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
