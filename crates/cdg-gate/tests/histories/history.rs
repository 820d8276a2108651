//! One random history of a file in several directories, each of which records through the gate.

use std::collections::BTreeSet;

use cdg_diff::{diff_lines, diff_text, diff_text_lines, list_words};
use cdg_gate::{Proof, Protection, Provenance, RemovedLines, Segment, partition_hunks};
use rand::prelude::*;

use crate::ledger::{Identifier, Ledger, collect_identifiers, split_lines};
use crate::weave::{IMPORT_WRITER, Version, Weave};
use crate::workloads::{Counts, GitCommand, Workload};

const STEP_COUNT: usize = 60;

/// Its second parameter is the index of a directory.
type Action<'a> = fn(&mut History<'a>, usize);

/// After each scan, `disk` is the text of `base` and `hold`.
#[derive(Clone, Default)]
struct Directory {
    base: Version,
    hold: Option<usize>,
    held_hunk_count: usize,
    disk: String,
    buffer: String,
    commits: Vec<String>,
    /// Git's `HEAD` at the previous scan.
    scanned_commit: String,
    /// The commit and the files of a stash.
    stash: Option<[String; 2]>,
    has_restarted: bool,
    /// The uncommitted identifiers that a git command has removed since the last scan by returning to `HEAD`.
    discarded: BTreeSet<Identifier>,
    /// How many actions have written `disk` since the last scan.
    write_count: usize,
}

impl Directory {
    fn get_shown_version(&self) -> Version {
        self.base.iter().copied().chain(self.hold).collect()
    }

    fn write_disk(&mut self, text: String) {
        (self.disk, self.write_count) = (text, self.write_count + 1);
    }
}

pub struct History<'a> {
    workload: &'a Workload,
    ledger: Ledger,
    weave: Weave,
    host: Version,
    directories: Vec<Directory>,
    counts: Counts,
}

/// Applies to `target` each hunk from `old` to `new` whose lines and preceding line it has.
fn apply_patch(old: &str, new: &str, target: &str) -> String {
    let [old, new, mut lines] =
        [old, new, target].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    for block in diff_lines(&old, &new) {
        let context_start = block.old.start.saturating_sub(1);
        let pattern = &old[context_start..block.old.end];
        if let Some(start) = (0..=lines.len()).find(|&start| lines[start..].starts_with(pattern)) {
            let replaced = start + block.old.start - context_start..start + pattern.len();
            lines.splice(replaced, new[block.new].iter().copied());
        }
    }
    lines.concat()
}

impl<'a> History<'a> {
    pub fn simulate(workload: &'a Workload, seed: u64) -> Counts {
        let (mut ledger, mut weave, mut host) =
            (Ledger::new(seed), Weave::default(), Version::new());
        let text = String::from_iter((0..10).map(|_| ledger.generate_block(IMPORT_WRITER, 3)));
        weave.write_text(&mut host, &text, IMPORT_WRITER);
        let directory = Directory {
            base: host.clone(),
            disk: text.clone(),
            buffer: text.clone(),
            commits: vec![text.clone()],
            scanned_commit: text,
            ..Directory::default()
        };
        let mut history = Self {
            workload,
            ledger,
            weave,
            host,
            directories: vec![directory; workload.checkout_count + workload.fork_count],
            counts: Counts::default(),
        };
        history.run_steps();
        history.counts
    }

    fn run_steps(&mut self) {
        let (weights, directory_count) = (&self.workload.weights, self.directories.len());
        let actions: [(Action<'a>, f64); 11] = [
            (Self::run_sync, weights.sync),
            (Self::run_edit_call, weights.edit_call),
            (Self::run_save, weights.save),
            (Self::run_script, 4.0),
            (Self::run_formatter, 4.0),
            (Self::run_stale_save, weights.stale_save),
            (Self::run_coincident_save, weights.coincident_save),
            (Self::run_unscanned_edit, weights.unscanned_edit),
            (Self::run_git, weights.git),
            (Self::run_power_loss, weights.power_loss),
            (Self::run_resolve, weights.resolve),
        ];
        for _ in 0..STEP_COUNT {
            let random = &mut self.ledger.random;
            let index = random.random_range(0..directory_count);
            // A fork only makes edit calls and is merged.
            let action_count = if index < self.workload.checkout_count {
                actions.len()
            } else {
                2
            };
            let (action, _) = actions[..action_count]
                .choose_weighted(random, |action| action.1)
                .unwrap();
            action(self, index);
            if self
                .ledger
                .random
                .random_bool(self.workload.scan_probability)
            {
                self.scan_disk(index, &[]);
            }
        }
        for action in [Self::run_resolve, Self::run_sync, Self::run_sync] {
            (0..directory_count).for_each(|index| action(self, index));
        }
        let disks = BTreeSet::from_iter(self.directories.iter().map(|directory| &directory.disk));
        assert_eq!(disks.len(), 1, "the directories have diverged");
    }

    fn scan_disk(&mut self, index: usize, proofs: &[Proof]) {
        let directory = &self.directories[index];
        let shown_text = self.weave.read_text(&directory.get_shown_version());
        if directory.disk != shown_text {
            let segments = self
                .weave
                .list_segments(&directory.base, index, &directory.disk);
            let has_follower = self.workload.checkout_count > 1 && self.workload.has_baselines;
            let protection = Protection {
                segments: &segments,
                earlier_histories: &[],
                held_text: directory.hold.map(|_| shown_text.as_str()),
                baselines: &[directory.scanned_commit.as_str()][..usize::from(has_follower)],
                // The worst case, in which every save replaces the file.
                is_written_in_place: false,
                is_after_restart: directory.has_restarted,
            };
            let partition = partition_hunks(&directory.disk, &protection, proofs);
            self.check_publication(
                index,
                &segments,
                &partition.published_text,
                !proofs.is_empty(),
            );
            let directory = &mut self.directories[index];
            (self.weave).write_text(&mut directory.base, &partition.published_text, index);
            directory.hold = partition.has_held_hunks().then(|| {
                (self.weave).write_text(&mut directory.base.clone(), &directory.disk, index)
            });
            let held_hunks = partition
                .hunks
                .iter()
                .filter(|hunk| hunk.hold_reason.is_some());
            directory.held_hunk_count = held_hunks.count();
            assert_eq!(
                self.weave.read_text(&directory.get_shown_version()),
                directory.disk
            );
        }
        let directory = &mut self.directories[index];
        directory.scanned_commit = directory.commits.last().unwrap().clone();
        (directory.has_restarted, directory.write_count) = (false, 0);
        directory.discarded.clear();
    }

    /// Compares what a scan does to the branch with what anyone intended.
    fn check_publication(
        &mut self,
        index: usize,
        segments: &[Segment],
        published_text: &str,
        is_proven: bool,
    ) {
        let (directory, ledger) = (&self.directories[index], &self.ledger);
        let base_text = self.weave.read_text(&directory.base);
        let [old, new] = [&base_text, published_text].map(collect_identifiers);
        let is_announced = !is_proven
            && self.workload.has_baselines
            && RemovedLines::new(&base_text, published_text)
                .exceeds_baseline(&directory.scanned_commit);
        self.counts.notice_count += usize::from(is_announced && self.workload.checkout_count > 1);
        let removed = Vec::from_iter(old.difference(&new).filter(|word| !ledger.is_deleted(word)));
        let is_lost = |word: &&Identifier| {
            directory.has_restarted || ![index, IMPORT_WRITER].contains(&ledger.authors[**word])
        };
        self.counts.loss_count += usize::from(removed.iter().any(is_lost));
        if removed
            .iter()
            .any(|word| directory.discarded.contains(word))
        {
            match directory.write_count {
                1 => self.counts.shared_discard_count += 1,
                _ if is_announced => self.counts.announced_discard_count += 1,
                _ => self.counts.shared_discard_count += 1,
            }
        }
        let tombstones = segments
            .iter()
            .filter(|segment| segment.deletion == Some(Provenance::Received));
        let tombstones = String::from_iter(tombstones.map(|segment| &*segment.text));
        let is_resurrected = |word: &Identifier| {
            let mut deleters = ledger.deleters.get(word).into_iter().flatten();
            let text = format!("w{word:04}");
            deleters.any(|&deleter| deleter != index)
                && tombstones.contains(&text)
                && list_words(published_text).any(|other| other == text)
        };
        self.counts.resurrection_count += usize::from(new.difference(&old).any(is_resurrected));
    }

    /// Saves a deliberate edit of the current text, so any hold that it starts is needless.
    fn save_current_text(&mut self, index: usize, text: String, is_proven: bool) {
        let directory = &mut self.directories[index];
        let proofs = if is_proven {
            diff_text(&directory.disk, &text)
        } else {
            Vec::new()
        };
        let (held_hunk_count, base_text) = (
            directory.held_hunk_count,
            self.weave.read_text(&directory.base),
        );
        directory.write_disk(text);
        self.scan_disk(index, &proofs);
        let (directory, counts) = (&self.directories[index], &mut self.counts);
        if is_proven {
            let is_delayed =
                directory.hold.is_some() && self.weave.read_text(&directory.base) == base_text;
            counts.proven_count += 1;
            counts.delayed_count += usize::from(is_delayed);
        } else {
            counts.observed_count += 1;
            counts.needless_count += usize::from(directory.held_hunk_count > held_hunk_count);
        }
    }

    fn edit_current_text(&mut self, index: usize, is_proven: bool) {
        self.scan_disk(index, &[]);
        let text = self.ledger.edit_text(index, &self.directories[index].disk);
        self.save_current_text(index, text, is_proven);
    }

    fn run_edit_call(&mut self, index: usize) {
        self.edit_current_text(index, true);
    }

    fn run_script(&mut self, index: usize) {
        self.edit_current_text(index, false);
    }

    fn run_save(&mut self, index: usize) {
        self.edit_current_text(index, self.workload.has_editor_plugin);
        self.directories[index].buffer = self.directories[index].disk.clone();
    }

    fn run_formatter(&mut self, index: usize) {
        self.scan_disk(index, &[]);
        let lines = self.directories[index].disk.split_inclusive('\n');
        let text = String::from_iter(lines.map(|line| match line.strip_prefix(' ') {
            _ if !self.ledger.random.random_ratio(1, 5) => line.to_owned(),
            Some(unindented) => unindented.to_owned(),
            None => format!(" {line}"),
        }));
        let needless_count = self.counts.needless_count;
        self.save_current_text(index, text, false);
        self.counts.formatter_hold_count += self.counts.needless_count - needless_count;
    }

    fn run_stale_save(&mut self, index: usize) {
        let directory = &mut self.directories[index];
        if self.ledger.random.random_ratio(4, 5) {
            directory.buffer = self.ledger.edit_text(index, &directory.buffer);
        }
        directory.write_disk(directory.buffer.clone());
    }

    /// Types, in a stale buffer, the line with which an unseen insertion starts.
    fn run_coincident_save(&mut self, index: usize) {
        let directory = &mut self.directories[index];
        let blocks = diff_text_lines(&directory.buffer, &directory.disk);
        if let Some(block) = blocks.iter().rfind(|block| block.old.is_empty())
            && let [line, _, ..] = &split_lines(&directory.disk[block.new.clone()])[..]
        {
            directory.buffer.insert_str(block.old.start, line);
        }
        directory.write_disk(directory.buffer.clone());
    }

    fn run_unscanned_edit(&mut self, index: usize) {
        let text = self.ledger.edit_text(index, &self.directories[index].disk);
        self.directories[index].write_disk(text);
    }

    fn run_git(&mut self, index: usize) {
        let directory = &mut self.directories[index];
        let (head, mut disk) = (
            directory.commits.last().unwrap().clone(),
            directory.disk.clone(),
        );
        if let Some([commit, files]) = directory.stash.take() {
            return directory.write_disk(apply_patch(&commit, &files, &disk));
        }
        let command = *self
            .workload
            .git_commands
            .choose(&mut self.ledger.random)
            .unwrap();
        match command {
            GitCommand::Commit => directory.commits.push(disk.clone()),
            GitCommand::Pull => {
                let commit = self.ledger.generate_block(index, 1) + &head;
                disk = apply_patch(&head, &commit, &disk);
                directory.commits.push(commit);
            }
            GitCommand::Stash => {
                directory.stash = Some([head.clone(), std::mem::replace(&mut disk, head)])
            }
            GitCommand::Restore => disk = head,
            GitCommand::RestoreHunk => {
                if let Some(block) = diff_text_lines(&disk, &head).choose(&mut self.ledger.random) {
                    disk.replace_range(block.old.clone(), &head[block.new.clone()]);
                }
            }
            GitCommand::Revert => {
                if let [.., parent, _] = &directory.commits[..] {
                    disk = apply_patch(&head, parent, &disk);
                }
            }
        }
        if matches!(
            command,
            GitCommand::Stash | GitCommand::Restore | GitCommand::RestoreHunk
        ) {
            let [old, new] = [&directory.disk, &disk].map(|text| collect_identifiers(text));
            // One hunk can also be half of the move of a committed line.
            let committed = collect_identifiers(directory.commits.last().unwrap());
            directory.discarded.extend(&(&old - &new) - &committed);
        }
        directory.write_disk(disk);
    }

    /// Keeps a prefix of a file that was being rewritten.
    fn run_power_loss(&mut self, index: usize) {
        let directory = &mut self.directories[index];
        let line_count = *[0, 0, 10].choose(&mut self.ledger.random).unwrap();
        directory.buffer = directory
            .disk
            .split_inclusive('\n')
            .take(line_count)
            .collect();
        directory.write_disk(directory.buffer.clone());
        directory.has_restarted = true;
    }

    fn run_sync(&mut self, index: usize) {
        self.scan_disk(index, &[]);
        let directory = &mut self.directories[index];
        self.host.extend(&directory.base);
        directory.base.clone_from(&self.host);
        directory.disk = self.weave.read_text(&directory.get_shown_version());
    }

    /// Accepts the directory's hold if all of it was intended, and otherwise drops it.
    fn run_resolve(&mut self, index: usize) {
        self.scan_disk(index, &[]);
        let (directory, ledger) = (&mut self.directories[index], &mut self.ledger);
        let base_text = self.weave.read_text(&directory.base);
        let [old, new] = [&base_text, &directory.disk].map(|text| collect_identifiers(text));
        let is_intended = old.difference(&new).all(|word| ledger.is_deleted(word))
            && !new.difference(&old).any(|word| ledger.is_deleted(word));
        directory.held_hunk_count = 0;
        match directory.hold.take() {
            Some(hold) if is_intended => _ = directory.base.insert(hold),
            _ => {
                directory.disk = base_text;
                for word in old.difference(&new) {
                    ledger.deleters.entry(*word).or_default().remove(&index);
                }
            }
        }
    }
}
