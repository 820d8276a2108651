//! The rates of the actions in a history, and what is counted in it. The rates are assumed.

use std::fmt;
use std::ops::AddAssign;

#[derive(Clone, Copy)]
pub enum GitCommand {
    Commit,
    Pull,
    Stash,
    Restore,
    /// `git restore --patch`
    RestoreHunk,
    /// `git revert --no-commit`
    Revert,
}

pub struct Weights {
    pub sync: f64,
    pub edit_call: f64,
    pub save: f64,
    pub stale_save: f64,
    pub coincident_save: f64,
    pub unscanned_edit: f64,
    pub git: f64,
    pub power_loss: f64,
    pub resolve: f64,
}

pub struct Workload {
    pub name: &'static str,
    pub weights: Weights,
    pub checkout_count: usize,
    pub fork_count: usize,
    pub has_editor_plugin: bool,
    /// Whether the gate gets git's `HEAD` while there is another checkout.
    pub has_baselines: bool,
    pub scan_probability: f64,
    pub git_commands: &'static [GitCommand],
}

pub const PAIR: Workload = {
    use GitCommand::*;
    Workload {
        name: "two teammates",
        weights: Weights {
            sync: 30.0,
            edit_call: 40.0,
            save: 12.0,
            stale_save: 0.5,
            coincident_save: 0.0,
            unscanned_edit: 0.0,
            git: 5.0,
            power_loss: 0.05,
            resolve: 5.0,
        },
        checkout_count: 2,
        fork_count: 0,
        has_editor_plugin: false,
        has_baselines: true,
        scan_probability: 0.9,
        git_commands: &[
            Commit, Commit, Commit, Commit, Commit, Pull, Pull, Stash, Restore,
        ],
    }
};

pub const PAIR_WITHOUT_BASELINES: Workload = Workload {
    name: "two teammates, without baselines",
    has_baselines: false,
    ..PAIR
};

pub const PAIR_WITH_PLUGIN: Workload = Workload {
    name: "two teammates with an editor plugin",
    has_editor_plugin: true,
    ..PAIR
};

pub const SOLO: Workload = Workload {
    name: "one engineer",
    checkout_count: 1,
    ..PAIR
};

pub const SOLO_WITH_FORK: Workload = Workload {
    name: "one engineer and a fork",
    fork_count: 1,
    ..SOLO
};

pub const HOSTILE: Workload = {
    use GitCommand::*;
    Workload {
        name: "three hostile directories",
        weights: Weights {
            edit_call: 20.0,
            stale_save: 8.0,
            coincident_save: 1.0,
            unscanned_edit: 8.0,
            git: 16.0,
            power_loss: 1.0,
            resolve: 10.0,
            ..PAIR.weights
        },
        checkout_count: 3,
        scan_probability: 0.3,
        git_commands: &[Commit, Pull, Stash, Restore, RestoreHunk, Revert],
        ..PAIR
    }
};

pub const HOSTILE_WITHOUT_BASELINES: Workload = Workload {
    name: "three hostile directories, without baselines",
    has_baselines: false,
    ..HOSTILE
};

/// The first five fields count scans, and the others count deliberate edits of the current text.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// Published an unintended deletion of another directory's text, or one by a power loss.
    pub loss_count: usize,
    /// Published text that another directory had deliberately deleted.
    pub resurrection_count: usize,
    /// Published the deletion of uncommitted text by a git command that returned to `HEAD`.
    pub shared_discard_count: usize,
    /// The same with a notice, after the file was written more than once before the scan.
    pub announced_discard_count: usize,
    /// Published any change with a notice.
    pub notice_count: usize,
    pub observed_count: usize,
    /// Observed edits that started a hold.
    pub needless_count: usize,
    /// Those of them that changed the indentation of random lines.
    pub formatter_hold_count: usize,
    pub proven_count: usize,
    /// Proven edits that joined a hold.
    pub delayed_count: usize,
}

impl Counts {
    pub fn get_needless_percentage(&self) -> f64 {
        self.get_edit_percentage(self.needless_count)
    }

    /// The model's formatter toggles indentation, so it often reverses another directory's exactly.
    fn get_needless_percentage_without_formatter(&self) -> f64 {
        self.get_edit_percentage(self.needless_count - self.formatter_hold_count)
    }

    fn get_edit_percentage(&self, count: usize) -> f64 {
        100.0 * count as f64 / (self.observed_count + self.proven_count) as f64
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.loss_count += other.loss_count;
        self.resurrection_count += other.resurrection_count;
        self.shared_discard_count += other.shared_discard_count;
        self.announced_discard_count += other.announced_discard_count;
        self.notice_count += other.notice_count;
        self.observed_count += other.observed_count;
        self.needless_count += other.needless_count;
        self.formatter_hold_count += other.formatter_hold_count;
        self.proven_count += other.proven_count;
        self.delayed_count += other.delayed_count;
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} losses, {} resurrections, {} shared discards and {} with a notice, notices in {:.2}% of edits, \
             needless holds in {:.2}% of edits ({:.2}% without the formatter), {:.2}% of proven edits delayed",
            self.loss_count,
            self.resurrection_count,
            self.shared_discard_count,
            self.announced_discard_count,
            self.get_edit_percentage(self.notice_count),
            self.get_needless_percentage(),
            self.get_needless_percentage_without_formatter(),
            100.0 * self.delayed_count as f64 / self.proven_count as f64,
        )
    }
}
