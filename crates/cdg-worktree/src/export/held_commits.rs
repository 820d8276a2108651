//! Finds the merge base of a file that git has committed with a held change.
//!
//! Such a commit equals no version of the branch, so its changes would conflict with the branch's own.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_client::holds::{is_closed, is_held_branch, list_changed_paths};
use cdg_core::HistoryFilter;
use cdg_graph::{DeltaId, Frontier};

use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::Repository;
use crate::git_records::list_commit_records;
use crate::record::read_content;

/// A hold that the exported version lacks.
struct OmittedHold {
    base: Frontier,
    tip: Frontier,
    is_open: bool,
}

/// The omitted holds, open and ended, by path.
pub struct OmittedHolds(BTreeMap<String, Vec<OmittedHold>>);

impl OmittedHolds {
    pub fn list(document: &mut Document, version: &[DeltaId]) -> Result<Self> {
        let mut holds = BTreeMap::<_, Vec<_>>::new();
        for branch in (document.list_branches().iter()).filter(|name| is_held_branch(name)) {
            let (tip, is_open) = (document.get_head(branch)?, !is_closed(document, branch)?);
            let base = document.intersect_versions(&tip, version)?;
            for path in list_changed_paths(document, &base, &tip)? {
                let (base, tip) = (base.clone(), tip.clone());
                (holds.entry(path).or_default()).push(OmittedHold { base, tip, is_open });
            }
        }
        Ok(Self(holds))
    }

    /// Finds the latest commit of `range` whose file at `path` is an ancestor of `version` with a hold.
    ///
    /// While the file has an open hold, the base is that ancestor, so that the export neither adds nor
    /// undoes a held change. Afterwards it is the committed file, which `version` has succeeded.
    pub fn find_base(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        (repository, range): (&Repository, &[String]),
        path: &str,
    ) -> Result<Option<Option<FileContent>>> {
        let Some(holds) = self.0.get(path) else {
            return Ok(None);
        };
        let mut ancestors = Vec::from_iter(holds.iter().map(|hold| hold.base.clone()));
        let records = list_commit_records(document, version)?.into_iter();
        ancestors.extend(records.map(|(delta, _)| delta.into()));
        if let Some(entry) = document.find_file(version, path)? {
            let deltas = document.list_history(version, HistoryFilter::File(entry.file))?;
            ancestors.extend(deltas.into_iter().map(Frontier::from));
        }
        let (mut contents, paths) = (Vec::new(), BTreeSet::from([path.to_owned()]));
        for commit in repository.list_path_commits(range, path)? {
            contents.extend(repository.read_paths(&commit, &paths)?.into_values());
        }
        let mut matches = Vec::new();
        for hold in holds {
            for ancestor in &ancestors {
                if document.contains_version(ancestor, &hold.base)? {
                    let shown =
                        Frontier::from_iter(ancestor.iter().chain(hold.tip.iter()).copied());
                    let content = read_content(document, &shown, path)?;
                    let index = contents.iter().position(|committed| *committed == content);
                    matches.extend(index.map(|index| (index, ancestor)));
                }
            }
        }
        let Some((index, ancestor)) = matches.into_iter().min_by_key(|(index, _)| *index) else {
            return Ok(None);
        };
        Ok(Some(match holds.iter().any(|hold| hold.is_open) {
            true => read_content(document, ancestor, path)?,
            false => contents.swap_remove(index),
        }))
    }
}
