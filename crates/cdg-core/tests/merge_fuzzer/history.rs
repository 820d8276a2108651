//! Random histories. A step selects its operands by index, modulo their count, so any subsequence of a
//! history can run too.

use rand::prelude::*;

/// The paths at which files are created. Each also has two paths to which it may be renamed.
pub const FILE_NAMES: [&str; 2] = ["a", "b"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    InsertLine,
    DeleteLine,
    ReplaceLine,
    /// Inserts characters into a line.
    ExtendLine,
    CreateFile,
    RemoveFile,
    /// Removes a file, and creates one with its path, mode and text.
    ReplaceFile,
    RenameFile,
    ToggleMode,
    /// Git deletes a line, and restores it in a second change.
    StashLine,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    /// With `repetition`, that replica and branch make the same change independently.
    Change {
        change: Change,
        repetition: Option<(usize, usize)>,
    },
    Fork,
    /// Starts a branch at which git deletes a line, as the checkout of an older commit does.
    ForkOlderCommit,
    Merge {
        source: usize,
    },
    /// Resolves all conflicts. With `deletes_duplicates`, it first keeps one copy of each line.
    Resolve {
        deletes_duplicates: bool,
    },
    /// Receives all deltas of another replica. With `is_checked`, it reconciles as a checkout does.
    Sync {
        source: usize,
        is_checked: bool,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub replica: usize,
    pub branch: usize,
    pub action: Action,
    /// Selects the operands, the new text and the actors.
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub struct History {
    pub replica_count: usize,
    pub line_count: usize,
    pub steps: Vec<Step>,
}

impl History {
    /// A `seed` above 32 bits gives a mutation of the history of its low 32 bits.
    pub fn generate(seed: u64) -> Self {
        let mut history = Self::generate_original(seed & u64::from(u32::MAX));
        if seed >> 32 != 0 {
            history.mutate(&mut StdRng::seed_from_u64(seed));
        }
        history
    }

    /// Changes up to four steps. Histories that are near a former failure fail far more often than new ones.
    fn mutate(&mut self, rng: &mut StdRng) {
        let other_steps = Self::generate_original(rng.random()).steps;
        for _ in 0..rng.random_range(1..=4) {
            let [index, other_index] = [(); 2].map(|()| rng.random_range(1..self.steps.len()));
            // Equal seeds would give two transactions one actor.
            let new_step = Step {
                seed: rng.random(),
                ..*other_steps[1..].choose(rng).unwrap()
            };
            match rng.random_range(0..6) {
                0 => _ = self.steps.remove(index),
                1 => self.steps.insert(index, new_step),
                2 => self.steps.push(new_step),
                3 => self.steps.insert(
                    index,
                    Step {
                        seed: new_step.seed,
                        ..self.steps[other_index]
                    },
                ),
                4 => self.steps.swap(index, other_index),
                _ => self.steps[index].seed = new_step.seed,
            }
        }
    }

    /// Each history uses a random subset of the kinds of changes, so that rare combinations are dense in some.
    fn generate_original(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut changes = vec![Change::InsertLine, Change::InsertLine, Change::DeleteLine];
        for change in [
            Change::ReplaceLine,
            Change::ExtendLine,
            Change::CreateFile,
            Change::RemoveFile,
            Change::ReplaceFile,
            Change::RenameFile,
            Change::ToggleMode,
            Change::StashLine,
        ] {
            changes.extend(rng.random_bool(0.3).then_some(change));
        }
        if changes.len() > 3 && rng.random_bool(0.3) {
            changes.extend([Change::InsertLine; 6]);
        }
        let (replica_count, has_older_commits) =
            (*[1, 1, 2, 3].choose(rng).unwrap(), rng.random_bool(0.2));
        let (branch_count, repetition_rate) = (rng.random_range(2..=5), rng.random_range(0.1..0.9));
        let select_head =
            |rng: &mut StdRng| (rng.random_range(0..6), rng.random_range(0..branch_count));
        let steps = (0..rng.random_range(15..=60)).map(|index| {
            let (other_replica, other_branch) = select_head(rng);
            let action = match rng.random_range(0..100) {
                _ if index < 1 => Action::Fork,
                0..30 if index < 8 && has_older_commits => Action::ForkOlderCommit,
                0..15 if index < 8 => Action::Fork,
                0..2 => Action::Fork,
                2..20 => Action::Resolve {
                    deletes_duplicates: rng.random(),
                },
                20..35 if replica_count > 1 => Action::Sync {
                    source: other_replica,
                    is_checked: rng.random(),
                },
                20..65 => Action::Merge {
                    source: other_branch,
                },
                _ => Action::Change {
                    change: *changes.choose(rng).unwrap(),
                    repetition: (rng.random_bool(repetition_rate))
                        .then_some((other_replica, other_branch)),
                },
            };
            let (replica, branch) = select_head(rng);
            Step {
                replica,
                branch,
                action,
                seed: rng.random(),
            }
        });
        Self {
            steps: steps.collect(),
            replica_count,
            line_count: *[1, 2, 3, 5, 8, 12].choose(rng).unwrap(),
        }
    }

    /// Lists the histories that are smaller by one step, one repetition or some replicas.
    fn list_reductions(&self) -> Vec<Self> {
        let mut reductions = Vec::new();
        for index in (0..self.steps.len()).rev() {
            let mut history = self.clone();
            history.steps.remove(index);
            reductions.push(history);
            let mut history = self.clone();
            if let Action::Change { repetition, .. } = &mut history.steps[index].action
                && repetition.take().is_some()
            {
                reductions.push(history);
            }
        }
        reductions.extend((1..self.replica_count).map(|replica_count| Self {
            replica_count,
            ..self.clone()
        }));
        reductions
    }

    /// Returns a failing history that no single reduction keeps failing.
    pub fn shrink(mut self, is_failing: impl Fn(&Self) -> bool) -> Self {
        while let Some(smaller) = self.list_reductions().into_iter().find(&is_failing) {
            self = smaller;
        }
        self
    }
}
