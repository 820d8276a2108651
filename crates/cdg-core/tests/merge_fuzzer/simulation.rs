//! Runs a history on real documents, and compares each changed branch head with the ledger.

use std::collections::HashMap;
use std::fmt::Write;
use std::rc::Rc;

use cdg_core::{Commit, Document, MAIN_BRANCH, MemorySource, Transaction, Unit, Writer};
use cdg_delta::{FileMode, GitRecord, Operation, Origin, Run};
use cdg_graph::{ActorId, Frontier};
use rand::prelude::*;

use crate::history::{Action, Change, FILE_NAMES, History, Step};
use crate::ledger::{Ledger, Version, WordEvent, list_transactions};
use crate::observation::{Deviation, File, Observation, list_words};

/// Leaves room in a [`Version`] for the transactions of the last step.
const MAX_TRANSACTION_COUNT: usize = 100;
const OLDER_COMMIT_ACTION: &str = "older commit of ";

type Writes<'a> = Transaction<'a, MemorySource>;
/// The description of a violation.
type Outcome = Result<(), String>;

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub merge_count: usize,
    /// The merges of two sides without conflicts.
    pub clean_input_count: usize,
    /// Those of them whose result has a conflict.
    pub conflict_count: usize,
    /// Those of them that are into an ancestor of the source.
    pub ancestor_conflict_count: usize,
    /// Those of them that did not report the conflict.
    pub unreported_conflict_count: usize,
}

#[derive(Default)]
struct Replica {
    document: Document<MemorySource>,
    received: Version,
    /// The result of the first read of each version. The final comparison of the replicas reads again.
    observations: HashMap<Frontier, Rc<Observation>>,
}

/// A branch on one replica.
#[derive(Clone)]
struct Head {
    replica: usize,
    branch: String,
}

#[derive(Default)]
pub struct Simulation {
    replicas: Vec<Replica>,
    /// The branch, the version and the deltas of each transaction.
    transactions: Vec<(String, Version, Commit)>,
    ledger: Ledger,
    line_count: usize,
    pub statistics: Statistics,
    pub log: String,
}

fn find_line(file: &File, line: &str) -> Option<u64> {
    let mut offset = 0;
    file.text.split_inclusive('\n').find_map(|other| {
        offset += other.len();
        (other == line).then_some((offset - other.len()) as u64)
    })
}

fn splice_text(writes: &mut Writes<'_>, file: &File, offset: u64, length: usize, text: &str) {
    let splices = [(offset, length as u64, text)];
    writes
        .edit_file(&file.path, &splices, Unit::Scalar)
        .unwrap();
}

/// The next writes are those of a git command that keeps `HEAD`.
fn begin_git_change(writes: &mut Writes<'_>) {
    let record = GitRecord {
        commit: "commit".into(),
        previous_commit: Some("commit".into()),
        git_branch: None,
    };
    let message = writes
        .append_message(cdg_delta::Role::Tool, "git", None, None)
        .unwrap();
    writes.add_git_record(record, Some(message)).unwrap();
    writes.set_cause(Some(message), false).unwrap();
}

/// Describes a merge's write to a file.
fn describe_write(run: &Run) -> Option<String> {
    let file = run.header.operation.get_file()?.to_string();
    let description = match &run.header.operation {
        Operation::Splices { .. } => format!("{:?}", Vec::from_iter(run.body.list_splices())),
        Operation::MarkConflict { record, .. } => format!("MarkConflict {:?}", record.regions),
        operation => format!("{operation:?}").split(' ').next()?.to_owned(),
    };
    Some(format!("#{file:.3} {description}"))
}

impl Simulation {
    pub fn run_history(&mut self, history: &History) -> Outcome {
        self.replicas
            .resize_with(history.replica_count, Replica::default);
        self.line_count = history.line_count;
        let (rng, main) = (&mut StdRng::seed_from_u64(0), self.select_head(0, 0));
        self.create_file(&main, FILE_NAMES[0], rng)?;
        for replica in 1..history.replica_count {
            self.deliver_transactions(replica, 0);
        }
        history
            .steps
            .iter()
            .try_for_each(|step| self.run_step(step))?;
        self.compare_replicas()
    }

    fn run_step(&mut self, step: &Step) -> Outcome {
        if self.transactions.len() > MAX_TRANSACTION_COUNT {
            return Ok(());
        }
        let head = &self.select_head(step.replica, step.branch);
        let rng = &mut StdRng::seed_from_u64(step.seed);
        match step.action {
            Action::Change { change, repetition } => {
                let observation = self.observe_head(head);
                let Some(line) = observation.list_lines().choose(rng) else {
                    return self.create_file(head, FILE_NAMES[0], rng);
                };
                let other = repetition.map(|(replica, branch)| self.select_head(replica, branch));
                let other = other.filter(|other| self.get_version(other) != 0);
                let other = other
                    .filter(|other| (other.replica, &other.branch) != (head.replica, &head.branch));
                (std::iter::once(head).chain(&other))
                    .try_for_each(|head| self.make_change(head, change, line, step.seed, rng))
            }
            Action::Fork => self.fork_branch(head, rng).map(drop),
            Action::ForkOlderCommit => self.fork_older_commit(head, rng),
            Action::Merge { source } => {
                let source = self.select_head(head.replica, source);
                self.merge_branch(head, &source, rng)
            }
            Action::Resolve { deletes_duplicates } => {
                self.resolve_conflicts(head, deletes_duplicates, rng)
            }
            Action::Sync { source, is_checked } => {
                self.sync_replica(head.replica, source % self.replicas.len(), is_checked, rng)
            }
        }
    }

    fn list_heads(&self, replica: usize) -> Vec<Head> {
        let mut branches = vec![MAIN_BRANCH];
        for index in list_transactions(self.replicas[replica].received) {
            let branch = &*self.transactions[index].0;
            branches.extend((!branches.contains(&branch)).then_some(branch));
        }
        let create_head = |branch: &str| Head {
            replica,
            branch: branch.into(),
        };
        branches.into_iter().map(create_head).collect()
    }

    fn select_head(&self, replica: usize, branch: usize) -> Head {
        let heads = self.list_heads(replica % self.replicas.len());
        heads[branch % heads.len()].clone()
    }

    fn get_version(&self, head: &Head) -> Version {
        let transactions = list_transactions(self.replicas[head.replica].received);
        (transactions.map(|index| &self.transactions[index]))
            .filter(|(branch, ..)| *branch == head.branch)
            .fold(0, |union, (_, version, _)| union | version)
    }

    fn observe_head(&mut self, head: &Head) -> Rc<Observation> {
        let Replica {
            document,
            observations,
            ..
        } = &mut self.replicas[head.replica];
        let entry = observations.entry(document.get_head(&head.branch).unwrap());
        let observation =
            entry.or_insert_with_key(|version| Observation::read(document, version).into());
        observation.clone()
    }

    fn list_deviations(&self, head: &Head, observation: &Observation) -> Vec<Deviation> {
        observation.list_deviations(
            &self.ledger,
            self.get_version(head),
            head.branch == MAIN_BRANCH,
        )
    }

    fn check_head(&mut self, head: &Head, action: &str) -> Outcome {
        let observation = self.observe_head(head);
        let Head { replica, branch } = head;
        writeln!(self.log, "{replica}:{branch:6} {action:20}{observation}").unwrap();
        let mut deviations = self.list_deviations(head, &observation).into_iter();
        match deviations.find(|deviation| !observation.is_in_conflict(deviation)) {
            Some(deviation) => Err(format!("{deviation:?}")),
            None => Ok(()),
        }
    }

    fn save_commit(&mut self, head: &Head, parents: Version, is_merge: bool, commit: Commit) {
        let replica = &mut self.replicas[head.replica];
        replica.document.add_commit(&commit).unwrap();
        replica.received |= 1 << self.transactions.len();
        let version = self.ledger.add_transaction(parents, is_merge);
        self.transactions
            .push((head.branch.clone(), version, commit));
    }

    fn build_commit(
        &mut self,
        head: &Head,
        rng: &mut StdRng,
        build: impl FnOnce(&mut Writes<'_>),
    ) -> Commit {
        let mut writer = Writer::new(ActorId(rng.random()), "joelle", &head.branch);
        let document = &mut self.replicas[head.replica].document;
        // The writes are too far apart in time to be live typing.
        let time_ms = 60_000 * self.transactions.len() as u64;
        let mut writes = document
            .begin_transaction(&mut writer, None, time_ms)
            .unwrap();
        build(&mut writes);
        writes.finish()
    }

    /// Makes a user's write, and enters the changes that it has made to lines and registers. A user who
    /// ends a conflict accepts its lines as they then are. `confirmed` has the lines that it rewrites.
    fn write_as_user(
        &mut self,
        (head, action): (&Head, &str),
        confirmed: &str,
        rng: &mut StdRng,
        build: impl FnOnce(&mut Writes<'_>),
    ) -> Outcome {
        let old = self.observe_head(head);
        let old_deviations = self.list_deviations(head, &old);
        let commit = self.build_commit(head, rng, build);
        self.save_commit(head, self.get_version(head), false, commit);
        let (new, version) = (self.observe_head(head), self.get_version(head));
        let words = old.list_words().chain(new.list_words());
        for word in std::collections::BTreeSet::from_iter(words) {
            let event = match [&old, &new].map(|observation| observation.count_word(word)) {
                [0, 1] => WordEvent::Insert,
                [_, 0] if action.starts_with(OLDER_COMMIT_ACTION) => WordEvent::Hide {
                    is_kept_by_main: action.ends_with(MAIN_BRANCH),
                },
                // The user has not seen the copy that git has deleted.
                [_, 0]
                    if self.ledger.is_hidden(word, version)
                        && (old.count_files(&word[..1]) > 1
                            || old.has_side_with_repetition(word)
                            || self.ledger.is_written_again(word, version)) =>
                {
                    WordEvent::Hide {
                        is_kept_by_main: false,
                    }
                }
                [_, 0] => WordEvent::Delete {
                    is_file_removal: new.files.len() < old.files.len(),
                },
                [old_count, count] if count < old_count && old.count_files(&word[..1]) > 1 => {
                    // The remaining copy may be in a file whose removal is still undecided.
                    match new.is_in_conflict(&Deviation::Revived(word.into()))
                        && new.files.len() < old.files.len()
                    {
                        true => WordEvent::Hide {
                            is_kept_by_main: false,
                        },
                        false => WordEvent::DeleteCopy,
                    }
                }
                [old_count, count] if old_count != count => WordEvent::Confirm(count),
                [_, count] if list_words(confirmed).any(|other| other == word) => {
                    WordEvent::Confirm(count)
                }
                _ => continue,
            };
            self.ledger.add_word_event(word, event);
        }
        let new_lines = new
            .list_passages()
            .filter(|line| old.list_passages().all(|other| other != *line));
        self.ledger.known_lines.extend(new_lines.map(String::from));
        let [old_registers, new_registers] = [&old, &new].map(|observation| {
            Vec::from_iter(observation.files.iter().flat_map(File::list_registers))
        });
        let has_value =
            |file: &File, entry: &(String, String)| file.list_registers().contains(entry);
        for entry @ (register, value) in &new_registers {
            let count_value = |registers: &[(String, String)]| {
                registers
                    .iter()
                    .filter(|other| (&other.0, &other.1) == (register, value))
                    .count()
            };
            let count_files = |registers: &[(String, String)]| {
                (registers.iter().filter(|(other, _)| other == register)).count()
            };
            if count_files(&old_registers) == 0 {
                self.ledger.add_initial_value(register, value);
            } else if count_value(&old_registers) != count_value(&new_registers)
                || count_files(&old_registers) != count_files(&new_registers)
            {
                let is_unchanged = |file: &&File| {
                    let mut entries = file.list_registers().into_iter();
                    let entry = entries.find(|(other, _)| other == register);
                    entry.is_some_and(|entry| {
                        old.files
                            .iter()
                            .any(|old| old.id == file.id && has_value(old, &entry))
                    })
                };
                let files =
                    (new.files.iter()).filter(|file| has_value(file, entry) && !is_unchanged(file));
                let unchanged_files = new.files.iter().filter(is_unchanged);
                self.ledger.add_file_write(
                    register,
                    Some(value),
                    files.map(|file| file.id).collect(),
                    unchanged_files.map(|file| file.id).collect(),
                );
            }
        }
        for (register, _) in &old_registers {
            if new_registers.iter().all(|(other, _)| other != register) {
                let files = (old.files.iter()).filter(|file| register.ends_with(file.get_name()));
                let files = files.map(|file| file.id).collect();
                self.ledger
                    .add_file_write(register, None, files, Vec::new());
            }
        }
        for file in &new.files {
            if let Some(replaced) = old.files.iter().find(|other| other.path == file.path)
                && old.files.iter().all(|other| other.id != file.id)
            {
                self.ledger.replaced_files.insert(file.id, replaced.id);
            }
        }
        for deviation in self.list_deviations(head, &new) {
            if !old_deviations.contains(&deviation) || !new.has_decided(&old, &deviation) {
                continue;
            }
            match deviation {
                Deviation::Dropped(word) => self.ledger.add_word_event(
                    &word,
                    WordEvent::Delete {
                        is_file_removal: false,
                    },
                ),
                Deviation::Revived(word) | Deviation::Doubled(word) => {
                    (self.ledger).add_word_event(&word, WordEvent::Confirm(new.count_word(&word)))
                }
                Deviation::Mixed(line) => _ = self.ledger.known_lines.insert(line),
                Deviation::Overridden(register, value) => {
                    self.ledger.add_register_write(&register, Some(&value))
                }
            }
        }
        let mut repeated_words = std::collections::BTreeSet::new();
        // Another user's deletion of the lines between two accepted copies makes them adjacent.
        for line in new.list_lines().filter(|line| new.count_line(line) > 1) {
            let deviation = Deviation::Mixed(line.repeat(2));
            if (old.is_in_conflict(&deviation) && !new.is_in_conflict(&deviation))
                || (old.has_repetition_in_conflict(line) && !new.has_repetition_in_conflict(line))
            {
                self.ledger.known_lines.insert(line.repeat(2));
                repeated_words.extend(list_words(line));
            }
        }
        for word in repeated_words {
            self.ledger.add_word_event(word, WordEvent::KeepRepetition);
        }
        for word in std::collections::BTreeSet::from_iter(new.list_words()) {
            let (count, deviation) = (new.count_word(word), Deviation::Doubled(word.into()));
            if count > 1 && old.count_word_in_overlap(word) > 1 && !new.is_in_conflict(&deviation) {
                (self.ledger).add_word_event(word, WordEvent::AcceptCopies(count));
                (self.ledger.known_lines).insert(format!("{word}\n{word}\n"));
            }
        }
        self.add_file_events(head, &old, &new);
        self.check_head(head, action)
    }

    /// Enters what a user's write from `old` to `new` has decided about removed files and second files.
    fn add_file_events(&mut self, head: &Head, old: &Observation, new: &Observation) {
        let version = self.get_version(head);
        for word in Vec::from_iter(self.ledger.list_words().cloned()) {
            let (name, count) = (&word[..1], new.count_word(&word));
            let file_count = new.count_files(name);
            if old.has_removed_file(new, name) && old.count_word(&word) == 0 {
                self.ledger.add_word_event(&word, WordEvent::RemoveUnseen);
            }
            let hidden_word = Deviation::Dropped(word.clone());
            let is_hidden = self.ledger.is_hidden(&word, version);
            if is_hidden && count == 0 && new.has_decided(old, &hidden_word) {
                self.ledger.add_word_event(
                    &word,
                    WordEvent::Hide {
                        is_kept_by_main: false,
                    },
                );
            }
            if old.count_tree_conflicts(name) <= new.count_tree_conflicts(name) {
                continue;
            }
            for _ in 0..if is_hidden {
                file_count.max(count)
            } else {
                count
            } {
                self.ledger.add_word_event(&word, WordEvent::KeepFile);
            }
            if new.count_tree_conflicts(name) > 0 {
                continue;
            }
            if count > 0 && old.count_files(name) > 1 {
                self.ledger.add_word_event(&word, WordEvent::Confirm(count));
                if count < file_count && self.ledger.is_ever_deleted(&word, version) {
                    self.ledger.add_word_event(&word, WordEvent::DeleteCopy);
                }
            }
        }
    }

    fn create_file(&mut self, head: &Head, name: &str, rng: &mut StdRng) -> Outcome {
        if (self.observe_head(head).files.iter()).any(|file| file.get_name() == name) {
            return Ok(());
        }
        let text = String::from_iter((0..self.line_count).map(|line| format!("{name}{line}\n")));
        self.write_as_user((head, "CreateFile"), "", rng, |writes| {
            writes.create_file(name, &text, FileMode::Regular).unwrap()
        })
    }

    /// Makes `change` at `line`, or to its file. Equal seeds give equal changes.
    fn make_change(
        &mut self,
        head: &Head,
        change: Change,
        line: &str,
        seed: u64,
        rng: &mut StdRng,
    ) -> Outcome {
        let observation = self.observe_head(head);
        let mut files = observation.files.iter();
        let Some((file, offset)) = files.find_map(|file| Some((file, find_line(file, line)?)))
        else {
            return Ok(());
        };
        let number = 200 + seed % 9800;
        let new_line = format!("{}{number}\n", file.get_name());
        let end = offset + line.len() as u64;
        let step = (head, &*format!("{change:?} {}", line.trim_end()));
        let is_new = observation
            .list_lines()
            .all(|other| !other.contains(&number.to_string()));
        match change {
            Change::InsertLine | Change::ReplaceLine | Change::ExtendLine if !is_new => Ok(()),
            Change::InsertLine => self.write_as_user(step, "", rng, |writes| {
                splice_text(
                    writes,
                    file,
                    if seed >> 63 == 0 { offset } else { end },
                    0,
                    &new_line,
                )
            }),
            Change::DeleteLine => self.write_as_user(step, "", rng, |writes| {
                splice_text(writes, file, offset, line.len(), "")
            }),
            Change::ReplaceLine => self.write_as_user(step, "", rng, |writes| {
                splice_text(writes, file, offset, line.len(), &new_line)
            }),
            Change::ExtendLine => self.write_as_user(step, "", rng, |writes| {
                splice_text(
                    writes,
                    file,
                    offset + line.trim_end().len() as u64,
                    0,
                    &format!("+{}", new_line.trim_end()),
                )
            }),
            Change::CreateFile => self.create_file(head, FILE_NAMES[1], rng),
            Change::RemoveFile => self.write_as_user(step, "", rng, |writes| {
                writes.remove_file(&file.path).unwrap()
            }),
            Change::ReplaceFile if observation.files.iter().any(|file| file.path.contains('~')) => {
                Ok(())
            }
            Change::ReplaceFile => self.write_as_user(step, &file.text, rng, |writes| {
                writes.remove_file(&file.path).unwrap();
                writes
                    .create_file(&file.path, &file.text, file.mode)
                    .unwrap();
            }),
            Change::RenameFile => {
                let path = format!("{}{}", file.get_name(), ["", "-x", "-y"][seed as usize % 3]);
                if observation.files.iter().any(|file| file.path == path) {
                    return Ok(());
                }
                self.write_as_user(step, "", rng, |writes| {
                    writes.rename_file(&file.path, &path).unwrap()
                })
            }
            Change::ToggleMode => self.write_as_user(step, "", rng, |writes| {
                let is_regular = file.mode == FileMode::Regular;
                let mode = if is_regular {
                    FileMode::Executable
                } else {
                    FileMode::Regular
                };
                writes.set_mode(&file.path, mode).unwrap()
            }),
            // An origin names the text of one splice.
            Change::StashLine if list_words(line).count() > 1 || line.starts_with('+') => Ok(()),
            Change::StashLine => {
                let origin = self.trace_line(head, file, offset);
                self.write_as_user(step, line, rng, |writes| {
                    begin_git_change(writes);
                    splice_text(writes, file, offset, line.len(), "");
                    begin_git_change(writes);
                    writes
                        .edit_file_with_origin(&file.path, (offset, 0, line), origin, Unit::Scalar)
                        .unwrap();
                })
            }
        }
    }

    /// Returns the origin that a working directory records for the restored line at `offset`.
    fn trace_line(&mut self, head: &Head, file: &File, offset: u64) -> Origin {
        let document = &mut self.replicas[head.replica].document;
        let version = document.get_head(&head.branch).unwrap();
        let trace = document
            .trace_character(&version, &file.path, offset)
            .unwrap();
        trace.origin.unwrap_or(Origin {
            thread: None,
            file: trace.file,
            character: trace.character,
            message: trace.message,
            author: trace.author,
            certainty: trace.certainty,
        })
    }

    fn fork_branch(&mut self, parent: &Head, rng: &mut StdRng) -> Result<Head, String> {
        let head = Head {
            replica: parent.replica,
            branch: format!("f{}", self.transactions.len()),
        };
        let mut writer = Writer::new(ActorId(rng.random()), "joelle", &head.branch);
        let document = &mut self.replicas[head.replica].document;
        let version = document.get_head(&parent.branch).unwrap();
        let commit = document
            .begin_fork(&mut writer, &version, None, 0)
            .unwrap()
            .finish();
        self.save_commit(&head, self.get_version(parent), false, commit);
        self.check_head(&head, &format!("fork of {}", parent.branch))?;
        Ok(head)
    }

    fn fork_older_commit(&mut self, parent: &Head, rng: &mut StdRng) -> Outcome {
        let observation = self.observe_head(parent);
        let line = observation.list_lines().choose(rng);
        let Some(line) = line.filter(|line| {
            observation.count_word(line.trim_end()) == 1 && observation.conflicts.is_empty()
        }) else {
            return Ok(());
        };
        let mut files = observation.files.iter();
        let (file, offset) = files
            .find_map(|file| Some((file, find_line(file, line)?)))
            .unwrap();
        let head = self.fork_branch(parent, rng)?;
        self.write_as_user(
            (&head, &format!("{OLDER_COMMIT_ACTION}{}", parent.branch)),
            "",
            rng,
            |writes| {
                begin_git_change(writes);
                splice_text(writes, file, offset, line.len(), "");
            },
        )
    }

    fn resolve_conflicts(
        &mut self,
        head: &Head,
        deletes_duplicates: bool,
        rng: &mut StdRng,
    ) -> Outcome {
        let observation = self.observe_head(head);
        if observation.conflicts.is_empty() {
            return Ok(());
        }
        let keeps_first = rng.random();
        self.write_as_user((head, "resolve"), "", rng, |writes| {
            for file in &observation.files {
                let (lines, mut offset) = (Vec::from_iter(file.text.split_inclusive('\n')), 0);
                for (index, line) in lines.iter().enumerate() {
                    let others = if keeps_first {
                        &lines[..index]
                    } else {
                        &lines[index + 1..]
                    };
                    match deletes_duplicates && others.contains(line) {
                        true => splice_text(writes, file, offset, line.len(), ""),
                        false => offset += line.len() as u64,
                    }
                }
                writes.resolve_conflicts(&file.path).unwrap();
            }
        })
    }

    /// Saves the `commit` of a merge of `sides`, and enters the lines that it has united.
    fn save_merge(
        &mut self,
        head: &Head,
        parents: Version,
        commit: Commit,
        sides: [&Observation; 2],
    ) {
        for run in &commit.runs[..] {
            self.log += &describe_write(run).map_or(String::new(), |text| format!("  + {text}\n"));
        }
        self.save_commit(head, parents, true, commit);
        let result = self.observe_head(head);
        for word in result.list_words() {
            let is_united = [sides[0], sides[1], &*result]
                .iter()
                .all(|observation| observation.count_word(word) == 1);
            if is_united
                && result.conflicts.is_empty()
                && self.ledger.is_only_inserted(word, parents)
            {
                self.ledger.add_word_event(word, WordEvent::Unite);
            }
        }
        for word in result
            .list_words()
            .filter(|word| result.count_files(&word[..1]) > 1)
        {
            self.ledger.add_word_event(word, WordEvent::Separate);
        }
        // Each side may have undone only the change that the other shows. Both then still have its result.
        for deviation in self.list_deviations(head, &result) {
            if let Deviation::Overridden(register, value) = &deviation
                && !result.is_in_conflict(&deviation)
                && sides.iter().all(|side| {
                    let mut registers = side.files.iter().flat_map(File::list_registers);
                    !side.is_in_conflict(&deviation)
                        && registers.any(|other| (&other.0, &other.1) == (register, value))
                })
            {
                self.ledger.add_register_write(register, Some(value));
            }
            if let Deviation::Revived(word) = &deviation
                && sides
                    .iter()
                    .all(|side| side.count_word(word) > 0 && !side.is_in_conflict(&deviation))
            {
                self.ledger.add_word_event(word, WordEvent::Confirm(1));
            }
        }
        self.statistics.merge_count += 1;
        if sides.iter().all(|side| side.conflicts.is_empty()) {
            self.statistics.clean_input_count += 1;
            self.statistics.conflict_count += usize::from(!result.conflicts.is_empty());
        }
    }

    fn merge_branch(&mut self, head: &Head, source: &Head, rng: &mut StdRng) -> Outcome {
        let sides = [head, source].map(|side| self.observe_head(side));
        let mut reported_conflicts = Vec::new();
        let commit = self.build_commit(head, rng, |writes| {
            writes.merge_branch(&source.branch).unwrap();
            reported_conflicts = writes.list_merge_conflicts(None, Unit::Scalar).unwrap();
        });
        if commit.runs.is_empty() {
            return Ok(());
        }
        let versions = [head, source].map(|side| self.get_version(side));
        let parents = versions[0] | versions[1];
        self.save_merge(head, parents, commit, sides.each_ref().map(Rc::as_ref));
        self.ledger.add_merge_sides(versions);
        self.check_head(head, &format!("merge {}", source.branch))?;
        let result = self.observe_head(head);
        if sides.iter().all(|side| side.conflicts.is_empty()) && !result.conflicts.is_empty() {
            self.statistics.ancestor_conflict_count += usize::from(parents == versions[1]);
            self.statistics.unreported_conflict_count += usize::from(reported_conflicts.is_empty());
        }
        // A merge leaves only git's changes out.
        let has_git_change = list_transactions(versions[1] & !versions[0]).any(|index| {
            let mut runs = self.transactions[index].2.runs.iter();
            runs.any(|run| matches!(run.header.operation, Operation::Git(_)))
        });
        if parents == versions[1] && !has_git_change && result != sides[1] {
            return Err("DiffersFromOnlyChangedSide".into());
        }
        // The sides have the word in different files at different paths, and users have removed both.
        let is_removed_twice = |word| {
            let [first, second] = sides
                .each_ref()
                .map(|side| Vec::from_iter(side.list_files_with(word)));
            matches!((&first[..], &second[..]), ([first], [second])
                if first.path != second.path && first.id != second.id)
                && sides.iter().all(|side| side.count_files(&word[..1]) == 1)
                && result.count_files(&word[..1]) == 0
        };
        let lost_word = sides[0].list_words().find(|&word| {
            sides[1].count_word(word) > 0
                && !is_removed_twice(word)
                && (sides.iter().all(|side| side.count_files(&word[..1]) == 1)
                    || !self.ledger.is_ever_deleted(word, self.get_version(head)))
                && result.count_word(word) == 0
                && [&sides[0], &sides[1], &result]
                    .iter()
                    .all(|version| !version.is_in_conflict(&Deviation::Dropped(word.into())))
        });
        lost_word.map_or(Ok(()), |word| {
            Err(format!("DroppedFromBothSides({word:?})"))
        })
    }

    fn deliver_transactions(&mut self, replica: usize, source: usize) {
        let missing = self.replicas[source].received & !self.replicas[replica].received;
        let replica = &mut self.replicas[replica];
        for index in list_transactions(missing) {
            replica
                .document
                .add_commit(&self.transactions[index].2)
                .unwrap();
        }
        replica.received |= missing;
    }

    fn sync_replica(
        &mut self,
        replica: usize,
        source: usize,
        is_checked: bool,
        rng: &mut StdRng,
    ) -> Outcome {
        let old_heads = Vec::from_iter(self.list_heads(replica).into_iter().map(|head| {
            let tips = self.replicas[replica]
                .document
                .get_head(&head.branch)
                .unwrap();
            (self.get_version(&head), tips, head)
        }));
        self.deliver_transactions(replica, source);
        for (old_version, tips, head) in old_heads {
            let version = self.get_version(&head);
            if version == old_version {
                continue;
            }
            let mut action = format!("sync from {source}");
            if is_checked {
                let commit = self.build_commit(&head, rng, |writes| {
                    _ = writes.reconcile_changes(&tips).unwrap()
                });
                if !commit.runs.is_empty() {
                    let local = Observation::read(&mut self.replicas[replica].document, &tips);
                    let remote = self.observe_head(&Head {
                        replica: source,
                        ..head.clone()
                    });
                    self.save_merge(&head, version, commit, [&local, &remote]);
                    action += " checked";
                }
            }
            self.check_head(&head, &action)?;
        }
        Ok(())
    }

    /// Delivers all transactions, which gives each replica another order, and compares all heads.
    fn compare_replicas(&mut self) -> Outcome {
        let rng = &mut StdRng::seed_from_u64(0);
        for source in 1..self.replicas.len() {
            self.sync_replica(0, source, false, rng)?;
        }
        for replica in 1..self.replicas.len() {
            self.deliver_transactions(replica, 0);
            for head in self.list_heads(replica) {
                let [first, other] = [0, replica].map(|replica| {
                    let document = &mut self.replicas[replica].document;
                    let version = document.get_head(&head.branch).unwrap();
                    (
                        document.compute_state_hash(&version).unwrap(),
                        Observation::read(document, &version),
                    )
                });
                if first != other {
                    return Err(format!(
                        "Diverged({}):\n{}\n{}",
                        head.branch, first.1, other.1
                    ));
                }
            }
        }
        Ok(())
    }
}
