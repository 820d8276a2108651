//! What users did, and the states that this permits. It knows nothing of deltas or diffs.
//!
//! Each insertion adds a new *word*: a whole line, or the end of one. A word must be absent if each of its insertions precedes a deletion,
//! and present if no deletion can refer to one of them. A merge that unites two equal insertions makes
//! them one word, so a concurrent deletion of either deletes both. A word that a user writes again may be
//! taken for its earlier copy too.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::FileId;

/// A set of transactions, by index, with all their ancestors.
pub type Version = u128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WordEvent {
    Insert,
    /// Deletes all copies.
    Delete {
        is_file_removal: bool,
    },
    /// A user has rewritten the word, or accepted a conflict that has it, leaving this many copies.
    Confirm(usize),
    /// Git has deleted the word for a branch that starts at an older commit. `main` must keep it, if that
    /// is the parent branch.
    Hide {
        is_kept_by_main: bool,
    },
    /// A user has deleted its copy in one of several files, of which merges may keep only one.
    DeleteCopy,
    /// A user who does not see the word has removed a file of its name.
    RemoveUnseen,
    /// A user has ended a conflict with two copies in a file, which a concurrent rewrite of one does not undo.
    KeepRepetition,
    /// A user has ended a conflict that showed this many copies. Each concurrent deletion deletes one of them.
    AcceptCopies(usize),
    /// A user has kept a file with the word, which outlasts the concurrent removals of that file.
    KeepFile,
    /// A merge has left it in one of several files, so a deletion need not apply to all equal words.
    Separate,
    /// A merge has kept one of the copies of its two sides.
    Unite,
}

struct RegisterWrite {
    /// Several transactions may create one file.
    transactions: Version,
    /// `None` for a removal, after which any value may follow.
    value: Option<String>,
    /// Whether it is a file's creation after a removal, which replaces no other write.
    is_recreation: bool,
    /// The files that have got `value`, or that are removed.
    files: Vec<FileId>,
    /// The files of that name whose values the writer has left unchanged. It replaces no write of them.
    unchanged_files: Vec<FileId>,
}

#[derive(Default)]
pub struct Ledger {
    /// The version of each transaction, which includes it.
    versions: Vec<Version>,
    merges: Version,
    /// The transaction of each merge of branches, and one of its sides.
    merge_sides: Vec<(usize, Version)>,
    words: BTreeMap<String, Vec<(usize, WordEvent)>>,
    /// The lines that a user has written or seen. Any other line mixes concurrent edits.
    pub known_lines: BTreeSet<String>,
    registers: BTreeMap<String, Vec<RegisterWrite>>,
    /// For a file that a user has created as an exact copy, the one that it replaces.
    pub replaced_files: BTreeMap<FileId, FileId>,
}

pub fn list_transactions(version: Version) -> impl Iterator<Item = usize> {
    (0..(Version::BITS - version.leading_zeros()) as usize)
        .filter(move |index| version >> index & 1 == 1)
}

impl Ledger {
    /// Returns the version of the new transaction. The following events belong to it.
    pub fn add_transaction(&mut self, parents: Version, is_merge: bool) -> Version {
        let bit = 1 << self.versions.len();
        self.merges |= if is_merge { bit } else { 0 };
        self.versions.push(parents | bit);
        parents | bit
    }

    pub fn add_merge_sides(&mut self, sides: [Version; 2]) {
        self.merge_sides
            .extend(sides.map(|side| (self.versions.len() - 1, side)));
    }

    pub fn add_word_event(&mut self, word: &str, event: WordEvent) {
        let events = self.words.entry(word.to_owned()).or_default();
        events.push((self.versions.len() - 1, event));
    }

    pub fn add_register_write(&mut self, register: &str, value: Option<&str>) {
        self.add_file_write(register, value, Vec::new(), Vec::new());
    }

    pub fn add_file_write(
        &mut self,
        register: &str,
        value: Option<&str>,
        files: Vec<FileId>,
        unchanged_files: Vec<FileId>,
    ) {
        let writes = self.registers.entry(register.to_owned()).or_default();
        writes.push(RegisterWrite {
            transactions: 1 << (self.versions.len() - 1),
            value: value.map(str::to_owned),
            is_recreation: false,
            files,
            unchanged_files,
        });
    }

    /// All creations of a file give its register one initial `value`, which any other write overrides.
    pub fn add_initial_value(&mut self, register: &str, value: &str) {
        let bit = 1 << (self.versions.len() - 1);
        let version = self.versions[self.versions.len() - 1];
        let Some(writes) = self.registers.get_mut(register) else {
            return self.add_register_write(register, Some(value));
        };
        writes[0].transactions |= bit;
        if (writes.iter()).any(|write| write.value.is_none() && write.transactions & version != 0) {
            writes.push(RegisterWrite {
                transactions: bit,
                value: Some(value.into()),
                is_recreation: true,
                files: Vec::new(),
                unchanged_files: Vec::new(),
            });
        }
    }

    pub fn is_only_inserted(&self, word: &str, version: Version) -> bool {
        self.select_events(word, version, |event| {
            !matches!(
                event,
                WordEvent::Insert
                    | WordEvent::Unite
                    | WordEvent::RemoveUnseen
                    | WordEvent::KeepRepetition
                    | WordEvent::AcceptCopies(_)
            )
        }) == 0
    }

    /// Returns whether a user has inserted `word` after git had deleted it.
    pub fn is_written_again(&self, word: &str, version: Version) -> bool {
        let insertions = self.select_events(word, version, |event| event == WordEvent::Insert);
        self.is_hidden(word, self.list_proper_ancestors(insertions))
    }

    pub fn is_ever_deleted(&self, word: &str, version: Version) -> bool {
        let is_deletion = |event| {
            matches!(
                event,
                WordEvent::Delete {
                    is_file_removal: false
                } | WordEvent::DeleteCopy
                    | WordEvent::Hide { .. }
            )
        };
        self.select_events(word, version, is_deletion) != 0
    }

    pub fn is_hidden(&self, word: &str, version: Version) -> bool {
        self.select_events(word, version, |event| {
            matches!(event, WordEvent::Hide { .. })
        }) != 0
    }

    pub fn list_words(&self) -> impl Iterator<Item = &String> {
        self.words.keys()
    }

    /// Returns the transactions of `version` that have an event of `word` for which `is_selected`.
    fn select_events(
        &self,
        word: &str,
        version: Version,
        is_selected: impl Fn(WordEvent) -> bool,
    ) -> Version {
        let events = self.words.get(word).into_iter().flatten();
        let events = events.filter(|(_, event)| is_selected(*event));
        version & events.fold(0, |set, (index, _)| set | 1 << index)
    }

    fn list_proper_ancestors(&self, transactions: Version) -> Version {
        list_transactions(transactions)
            .fold(0, |set, index| set | self.versions[index] ^ 1 << index)
    }

    /// Returns the least and the greatest number of copies of `word` that `version` may show.
    pub fn get_count_bounds(&self, word: &str, version: Version, is_main: bool) -> [usize; 2] {
        let select =
            |is_selected: fn(WordEvent) -> bool| self.select_events(word, version, is_selected);
        let deletions = select(|event| matches!(event, WordEvent::Delete { .. }));
        let confirmations = select(|event| matches!(event, WordEvent::Confirm(_)));
        let insertions = select(|event| event == WordEvent::Insert) | confirmations;
        let live = insertions & !self.list_proper_ancestors(deletions | confirmations);
        let (mut possibly_deleted, mut deleted) = (0, 0);
        let sides = (self.merge_sides.iter())
            .filter_map(|&(index, side)| (version >> index & 1 == 1).then_some(side));
        for deletion in list_transactions(deletions) {
            let seen = self.versions[deletion] & insertions;
            let is_concurrent = |other: &Version| other >> deletion & 1 == 0;
            let joins = list_transactions(version & (self.merges | insertions))
                .map(|index| self.versions[index]);
            let joins = Vec::from_iter(joins.chain(sides.clone()).filter(is_concurrent));
            let mut equals = seen;
            for _ in &joins {
                for &join in &joins {
                    if join & equals != 0 {
                        equals |= join & insertions;
                    }
                }
            }
            let confirms_equal = |&index: &usize| self.versions[index] & equals & !seen != 0;
            possibly_deleted |= list_transactions(confirmations)
                .filter(confirms_equal)
                .fold(equals, |set, index| set | 1 << index);
            // The deletion is certain unless a transaction has seen it beside the other insertion, ununited.
            for union in list_transactions(select(|event| event == WordEvent::Unite)) {
                let united = self.versions[union] & live;
                let versions = list_transactions(version).map(|index| self.versions[index]);
                let is_first = versions.chain(sides.clone()).all(|ancestors| {
                    ancestors >> deletion & 1 == 0
                        || ancestors & united == 0
                        || ancestors >> union & 1 == 1
                });
                let replaced =
                    self.list_proper_ancestors(self.versions[union] & (deletions | confirmations));
                if is_concurrent(&self.versions[union])
                    && is_first
                    && self.versions[union] & seen & !replaced != 0
                {
                    deleted |= united;
                }
            }
        }
        let hides_word = |event| matches!(event, WordEvent::Hide { is_kept_by_main } if !(is_main && is_kept_by_main));
        let is_hidden = self.select_events(word, version, hides_word) != 0;
        if select(|event| event == WordEvent::Separate) != 0 {
            deleted = 0;
        }
        let copy_deletions = select(|event| event == WordEvent::DeleteCopy);
        let removals = select(|event| event == WordEvent::RemoveUnseen);
        let others = version & (self.merges | deletions | copy_deletions | removals);
        if list_transactions(copy_deletions).any(|deletion| others & !self.versions[deletion] != 0)
        {
            possibly_deleted = live;
        }
        let line_deletions = select(|event| {
            event
                == WordEvent::Delete {
                    is_file_removal: false,
                }
        });
        // The deletion may have been in another file, if a user had removed or rewritten the word before.
        let rewrites = deletions | confirmations;
        let line_deletions = list_transactions(line_deletions)
            .filter(|&index| self.versions[index] & rewrites == 1 << index);
        let line_deletions = line_deletions.fold(0, |set: Version, index| set | 1 << index);
        let kept_files =
            select(|event| event == WordEvent::KeepFile) & !self.list_proper_ancestors(deletions);
        let is_repetition_kept = |index: usize| {
            version >> index & 1 == 1
                && self.list_proper_ancestors(rewrites) >> index & 1 == 0
                && deletions & !self.versions[index] == 0
                && confirmations & !self.versions[index] != 0
        };
        // Each concurrent deletion deletes one of the kept copies.
        let mut skipped_counts = BTreeMap::new();
        let mut is_kept = |index: usize| {
            let skipped_count = skipped_counts.entry(index).or_insert(0);
            *skipped_count += 1;
            kept_files >> index & 1 == 1
                && (line_deletions & !self.versions[index]).count_ones() < *skipped_count
        };
        let events = self.words.get(word).into_iter().flatten();
        let current = version & !self.list_proper_ancestors(rewrites);
        let accepted_counts = events.clone().map(|&(index, event)| match event {
            WordEvent::AcceptCopies(count) if current >> index & 1 == 1 => {
                count.saturating_sub((deletions & !self.versions[index]).count_ones() as usize)
            }
            _ => 0,
        });
        let counts = events.map(|&(index, event)| match event {
            WordEvent::KeepFile => usize::from(is_kept(index)),
            WordEvent::KeepRepetition => usize::from(is_repetition_kept(index)),
            _ if (live & !deleted) >> index & 1 == 0 => 0,
            WordEvent::Confirm(count) => count,
            WordEvent::Insert => 1,
            _ => 0,
        });
        [
            usize::from(live & !possibly_deleted != 0 && !is_hidden),
            accepted_counts.fold(counts.sum(), usize::max),
        ]
    }

    /// Returns whether `value` is that of a write which no other one in `version` has replaced. `file` has `value`.
    pub fn permits_value(
        &self,
        register: &str,
        version: Version,
        file: FileId,
        value: &str,
    ) -> bool {
        let has_file = |files: &[FileId]| {
            std::iter::successors(Some(&file), |file| self.replaced_files.get(file))
                .any(|file| files.contains(file))
        };
        let writes = &self.registers[register];
        writes.iter().any(|write| {
            let later = writes[1..].iter().filter(|other| {
                let is_unchanged = has_file(&write.files) && has_file(&other.unchanged_files);
                !other.is_recreation && !is_unchanged
            });
            let later = later.fold(0, |set, write| set | write.transactions);
            let replaced = self.list_proper_ancestors(later & version);
            write.transactions & version != 0
                && write.transactions & replaced == 0
                && write.value.as_ref().is_none_or(|other| other == value)
        })
    }
}
