//! The rule that decides whether a file that is not recorded yet may be.
//!
//! Invariant: a file is recorded, ignored by a rule, or listed as not recorded. Only naming it takes
//! it off that list. A file that nobody has named is recorded only with proof that it is not private.
//!
//! [`decide_admission`] is the whole rule. `capture::private_files` collects its facts.

pub mod scan_time;
pub mod state;

use std::fmt;

use serde::{Deserialize, Serialize};

/// A path of the list, as commands print it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UnrecordedFile {
    pub path: String,
    pub reason: String,
}

impl fmt::Display for UnrecordedFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} is not recorded: {}", self.path, self.reason)
    }
}

/// Why a file may be private.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    PredatesThread,
    PredatesScan,
    AppearedWhileDisabled,
    FollowsPrivateRemoval,
    TemporaryCopy,
    WasIgnored,
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match self {
            Self::PredatesThread => "it is untracked, and predates the thread",
            Self::PredatesScan => "it existed before it appeared at this path",
            Self::AppearedWhileDisabled => "it appeared while recording was disabled",
            Self::FollowsPrivateRemoval => "it appeared when a private file disappeared",
            Self::TemporaryCopy => "it looks like a temporary copy of an ignored file",
            Self::WasIgnored => "it has lost its ignore rule",
        };
        write!(formatter, "{text}; `cdg add` records it")
    }
}

/// What has named a path.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Naming {
    /// An agent's edit call that has succeeded.
    Call,
    /// Git's index, or `cdg add`.
    Add,
}

/// What earlier scans prove about a file.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Provenance {
    /// It has the inode of a file that was recorded although a rule matched it, and that content.
    RecordedDespiteRule,
    /// It has the inode of a recorded file.
    Recorded,
    /// It has the path or the inode of a listed or ignored file, or is in such a directory.
    Private(Reason),
    /// An earlier scan admitted it but could not record it yet, or it has a recorded file's content.
    Public,
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PathFacts {
    pub naming: Option<Naming>,
    pub is_ignored: bool,
    pub provenance: Provenance,
    pub is_temporary_copy: bool,
    /// Whether its inode was created after the start of the previous full scan.
    pub is_born_after_scan: bool,
    /// Whether a private file has disappeared since that scan. An editor's save gives a moved file
    /// a new inode, so any new file may be that one.
    pub has_private_removal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Admission {
    Record,
    Ignore,
    List(Reason),
}

pub fn decide_admission(facts: &PathFacts) -> Admission {
    use Admission::{Ignore, List, Record};

    match (facts.naming, facts.provenance) {
        (Some(Naming::Add), _) | (_, Provenance::RecordedDespiteRule) => Record,
        _ if facts.is_ignored => Ignore,
        // Any teammate can send a change that moves a directory or removes a rule.
        (_, Provenance::Private(Reason::WasIgnored)) => List(Reason::WasIgnored),
        (Some(Naming::Call), _) | (_, Provenance::Recorded) => Record,
        (_, Provenance::Private(reason)) => List(reason),
        _ if facts.is_temporary_copy => List(Reason::TemporaryCopy),
        (_, Provenance::Public) => Record,
        _ if !facts.is_born_after_scan => List(Reason::PredatesScan),
        _ if facts.has_private_removal => List(Reason::FollowsPrivateRemoval),
        _ => Record,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_all_facts() -> Vec<PathFacts> {
        let provenances = [
            Provenance::RecordedDespiteRule,
            Provenance::Recorded,
            Provenance::Private(Reason::PredatesThread),
            Provenance::Private(Reason::WasIgnored),
            Provenance::Public,
            Provenance::Unknown,
        ];
        let mut all_facts = Vec::new();
        for naming in [None, Some(Naming::Call), Some(Naming::Add)] {
            for provenance in provenances {
                all_facts.extend((0..16).map(|bits| PathFacts {
                    naming,
                    provenance,
                    is_ignored: bits & 1 != 0,
                    is_temporary_copy: bits & 2 != 0,
                    is_born_after_scan: bits & 4 != 0,
                    has_private_removal: bits & 8 != 0,
                }));
            }
        }
        all_facts
    }

    #[test]
    fn an_unnamed_file_is_recorded_only_with_a_proof() {
        for facts in list_all_facts() {
            if facts.naming.is_none() && decide_admission(&facts) == Admission::Record {
                let has_proof = match facts.provenance {
                    Provenance::Private(_) => false,
                    Provenance::Unknown => facts.is_born_after_scan && !facts.has_private_removal,
                    _ => true,
                };
                assert!(has_proof, "{facts:?}");
            }
        }
    }

    #[test]
    fn only_an_add_records_a_file_that_is_or_was_ignored() {
        for facts in list_all_facts() {
            let is_recorded = decide_admission(&facts) == Admission::Record;
            if facts.naming == Some(Naming::Add) {
                assert!(is_recorded, "{facts:?}");
            } else if facts.provenance == Provenance::Private(Reason::WasIgnored)
                || (facts.is_ignored && facts.provenance != Provenance::RecordedDespiteRule)
            {
                assert!(!is_recorded, "{facts:?}");
            }
        }
    }

    #[test]
    fn a_file_is_omitted_silently_only_if_a_rule_ignores_it() {
        for facts in list_all_facts() {
            assert!(
                facts.is_ignored || decide_admission(&facts) != Admission::Ignore,
                "{facts:?}"
            );
        }
    }
}
