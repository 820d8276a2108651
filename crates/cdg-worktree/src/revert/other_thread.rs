//! Finds, for each edited file of another thread, the version from which a commit has taken it. A commit
//! carries no IDs, so that is the version whose content is closest to the current file.

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Document;
use cdg_client::holds::{is_held_branch, list_holds};
use cdg_core::FileEntry;
use cdg_delta::FileId;
use cdg_diff::diff_text;
use cdg_graph::{DeltaId, Frontier};

use super::{FileEdit, FileState, MessageEdits, read_file};
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;
use crate::record::read_content;
use crate::worktree::Worktree;

/// The edits of one file, and its closest state so far.
#[derive(Default)]
struct EditedFile {
    last_deltas: Vec<DeltaId>,
    /// The latest is first.
    paths: Vec<String>,
    source: Option<Source>,
}

struct Source {
    distance: usize,
    /// The index of the candidate version.
    index: usize,
    /// The version before git's last writes to the file, if no other write follows those.
    edited_version: Option<Frontier>,
    /// Whether the file of `edited_version` is closer than that of the candidate.
    is_before_git: bool,
}

impl MessageEdits {
    /// As [`Self::read`], for the `document` of another thread than that of `worktree`.
    pub fn read_other_thread(
        document: &mut Document,
        id: DeltaId,
        worktree: &mut Worktree,
    ) -> Result<Self> {
        let (mut result, edits) = Self::read_all_branches(document, id)?;
        let mut files = BTreeMap::<FileId, EditedFile>::new();
        for edit in edits.iter().rev() {
            let file = files.entry(edit.file).or_default();
            file.last_deltas.push(edit.last_delta);
            file.paths.extend(edit.list_paths().cloned());
            file.paths.dedup();
        }
        let versions = list_candidate_versions(document, result.message, &edits)?;
        let shown = worktree.get_worktree_version()?;
        for (index, version) in versions.iter().enumerate() {
            compare_files(
                document,
                (index, version),
                &mut files,
                (worktree.get_document(), &shown),
            )?;
        }
        let mut last_texts = BTreeMap::new();
        let mut groups = BTreeMap::<usize, Vec<FileEdit>>::new();
        for edit in edits {
            let source = files[&edit.file].source.as_ref();
            let index = source.map_or(0, |source| source.index);
            groups.entry(index).or_default().push(edit);
        }
        let read_text = |document: &mut Document, version: &Frontier, id: FileId| -> Result<_> {
            let entry = find_edited_entry(document, version, id, &files[&id])?;
            Ok(read_file(document, version, entry.as_ref())?.and_then(|file| file.text))
        };
        let sources = files
            .iter()
            .filter_map(|(id, file)| Some((*id, file.source.as_ref()?)));
        let mut sources = Vec::from_iter(sources);
        sources.sort_by_key(|(_, source)| source.index);
        for (id, source) in &sources {
            let text = read_text(document, &versions[source.index], *id)?;
            last_texts.insert(*id, text.unwrap_or_default());
        }
        for (id, source) in sources {
            if let Some(version) = &source.edited_version {
                let edited = read_text(document, version, id)?.unwrap_or_default();
                let text = match source.is_before_git {
                    true => edited,
                    false => last_texts[&id].adopt_ids(&edited),
                };
                last_texts.insert(id, text);
            }
        }
        result.last_texts = Some(last_texts);
        for (index, edits) in groups {
            result.add_edits(document, &versions[index], edits)?;
        }
        Ok(result)
    }
}

/// Lists the versions that a checkout may have committed, the most probable first: the head of the branch of
/// `message`, the other heads, the union of those with `edits`, and each head with its open holds.
fn list_candidate_versions(
    document: &mut Document,
    message: DeltaId,
    edits: &[FileEdit],
) -> Result<Vec<Frontier>> {
    let own_branch = document.get_run_structure(message)?.branch;
    let mut edited_branches = BTreeSet::new();
    for delta in BTreeSet::from_iter(edits.iter().map(|edit| edit.last_delta)) {
        edited_branches.insert(document.get_run_structure(delta)?.branch);
    }
    let mut branches = document.list_branches();
    branches.retain(|name| *name == own_branch || !is_held_branch(name));
    branches.sort_by_key(|name| (*name != own_branch, !edited_branches.contains(name)));
    let (mut versions, mut edited_tips, mut held_versions) = (Vec::new(), Vec::new(), Vec::new());
    for branch in branches {
        let head = document.get_head(&branch)?;
        if edited_branches.contains(&branch) {
            edited_tips.extend(head.iter());
        }
        let holds = list_holds(document, &branch)?;
        if !holds.is_empty() {
            let tips = holds.iter().flat_map(|hold| hold.tip.iter());
            let tips = Vec::from_iter(head.iter().chain(tips).copied());
            held_versions.push(document.get_graph().reduce_frontier(&tips));
        }
        versions.push(head);
    }
    let union = document.get_graph().reduce_frontier(&edited_tips);
    if !union.is_empty() && !versions.contains(&union) {
        versions.push(union);
    }
    versions.append(&mut held_versions);
    Ok(versions)
}

/// Makes `version`, which has `index` among the candidates, the source of each of `files` that it has closer
/// to the `current` file. Only the first candidate may lack all edits of a file.
fn compare_files(
    document: &mut Document,
    (index, version): (usize, &Frontier),
    files: &mut BTreeMap<FileId, EditedFile>,
    (current_document, current): (&mut Document, &Frontier),
) -> Result<()> {
    let mut measure_file = |document: &mut Document, version: &Frontier, id, file: &EditedFile| {
        let entry = find_edited_entry(document, version, id, file)?;
        let path = entry.as_ref().map(|entry| &*entry.path);
        let old = read_first_file(document, version, path.into_iter())?;
        let paths = path
            .into_iter()
            .chain(file.paths.iter().map(String::as_str));
        Result::<usize>::Ok(measure_distance(
            old,
            read_first_file(current_document, current, paths)?,
        ))
    };
    let mut sources = Vec::new();
    for (id, file) in files.iter() {
        let mut is_candidate = index == 0;
        for delta in &file.last_deltas {
            is_candidate = is_candidate || document.contains_version(version, &[*delta])?;
        }
        if is_candidate && (file.source.as_ref()).is_none_or(|source| source.distance > 0) {
            let source = Source {
                distance: measure_file(document, version, *id, file)?,
                index,
                edited_version: find_edited_version(document, version, *id, file)?,
                is_before_git: false,
            };
            sources.push((*id, source));
        }
    }
    for (id, mut source) in sources {
        let file = files.get_mut(&id).expect("the ID is a key of `files`");
        if let Some(version) = &source.edited_version {
            let distance = measure_file(document, version, id, file)?;
            source.is_before_git = distance < source.distance;
            source.distance = source.distance.min(distance);
        }
        if (file.source.as_ref()).is_none_or(|other| source.distance < other.distance) {
            file.source = Some(source);
        }
    }
    Ok(())
}

/// Finds the file `id`, or another at one of its paths, by which git may have replaced it.
fn find_edited_entry(
    document: &mut Document,
    version: &Frontier,
    id: FileId,
    file: &EditedFile,
) -> Result<Option<FileEntry>> {
    let mut entry = document.find_entry(version, id)?;
    for path in &file.paths {
        if entry.is_none() {
            entry = document.find_file(version, path)?;
        }
    }
    Ok(entry)
}

/// Computes [`Source::edited_version`].
fn find_edited_version(
    document: &mut Document,
    version: &Frontier,
    id: FileId,
    file: &EditedFile,
) -> Result<Option<Frontier>> {
    let paths = Vec::from_iter(file.paths.iter().map(String::as_str));
    let mut parents = None;
    for write in document.list_write_log(version, id, &paths)?.iter().rev() {
        let (header, sequence) = (
            document.get_run_structure(write.first)?,
            write.first.sequence,
        );
        if *header.author != *IMPORT_AUTHOR {
            return Ok(parents);
        }
        parents = Some(header.slice(sequence..sequence + 1).parents);
    }
    Ok(None)
}

fn read_first_file<'a>(
    document: &mut Document,
    version: &Frontier,
    paths: impl Iterator<Item = &'a str>,
) -> Result<Option<FileState>> {
    for path in paths {
        if let Some(content) = read_content(document, version, path)? {
            return Ok(Some((path.to_owned(), content)));
        }
    }
    Ok(None)
}

/// Counts the bytes that differ, and one more for each other difference.
fn measure_distance(old: Option<FileState>, new: Option<FileState>) -> usize {
    let [old_attributes, new_attributes] =
        [&old, &new].map(|file| file.as_ref().map(|(path, content)| (path, content.mode)));
    let [old_bytes, new_bytes] = [&old, &new].map(|file| {
        file.as_ref()
            .map_or(&[][..], |(_, content)| &content.bytes[..])
    });
    let byte_count = match [old_bytes, new_bytes].map(str::from_utf8) {
        _ if old_bytes == new_bytes => 0,
        [Ok(old), Ok(new)] => (diff_text(old, new).iter())
            .map(|change| change.old.len() + change.new.len())
            .sum(),
        _ => old_bytes.len() + new_bytes.len(),
    };
    byte_count + usize::from(old_attributes != new_attributes)
}
