//! Finds the changes of the target that the thread had too, and has undone by an edit.
//!
//! A partial commit or a squash equals no version of the thread. A merge against the older base would
//! take its lines for someone else's, and keep those that the thread has deleted since.

use rustc_hash::FxHashSet;

use crate::diff::{Replacement, diff_lines};
use crate::disk::content::FileContent;

/// The most lines of the base between the positions that two diffs give to one change.
const MAX_SHIFT: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Presence {
    /// The thread never had the change, or git has removed it.
    Absent,
    Present,
    Undone,
}

struct Hunk<'a> {
    replacement: Replacement,
    /// The inserted lines that have a letter or digit, and are not in the base. They identify the hunk
    /// near its position. Without any, its exact position and its whole text do.
    distinctive_lines: Vec<&'a str>,
    /// One for each of `distinctive_lines`, and at least one.
    presences: Vec<Presence>,
}

pub struct TargetHunks<'a> {
    base: Option<&'a FileContent>,
    target: &'a FileContent,
    base_lines: Vec<&'a str>,
    target_lines: Vec<&'a str>,
    /// Only those that the exported version does not have in full.
    hunks: Vec<Hunk<'a>>,
    own: Option<&'a FileContent>,
}

/// An absent or binary file has no lines.
fn split_lines(content: Option<&FileContent>) -> Vec<&str> {
    let text = content.and_then(FileContent::as_text).unwrap_or_default();
    text.split_inclusive('\n').collect()
}

impl<'a> TargetHunks<'a> {
    /// Returns `None` if `own` has all changes of lines from `base` to `target`.
    pub fn new(
        base: Option<&'a FileContent>,
        own: Option<&'a FileContent>,
        target: &'a FileContent,
    ) -> Option<Self> {
        target.as_text()?;
        let (base_lines, target_lines) = (split_lines(base), split_lines(Some(target)));
        let known_lines = FxHashSet::from_iter(&base_lines);
        let hunks = diff_lines(&base_lines, &target_lines).into_iter();
        let hunks = Vec::from_iter(hunks.map(|replacement| {
            let mut distinctive_lines = target_lines[replacement.new.clone()].to_vec();
            distinctive_lines
                .retain(|line| line.contains(char::is_alphanumeric) && !known_lines.contains(line));
            Hunk {
                replacement,
                presences: vec![Presence::Absent; distinctive_lines.len().max(1)],
                distinctive_lines,
            }
        }));
        let mut result = Self {
            base,
            target,
            base_lines,
            target_lines,
            hunks,
            own,
        };
        let mut flags = result.compare_content(own).into_iter();
        (result.hunks).retain(|_| flags.next().is_some_and(|flags| flags.contains(&false)));
        (!result.hunks.is_empty()).then_some(result)
    }

    /// Adds the thread's next version of the file.
    pub fn add_content(&mut self, content: Option<&FileContent>, is_by_git: bool) {
        let flags = self.compare_content(content).into_iter().flatten();
        let presences = self.hunks.iter_mut().flat_map(|hunk| &mut hunk.presences);
        for (presence, is_present) in presences.zip(flags) {
            *presence = match *presence {
                _ if is_present => Presence::Present,
                Presence::Present if is_by_git => Presence::Absent,
                Presence::Present => Presence::Undone,
                unchanged => unchanged,
            };
        }
    }

    /// Returns the base with the undone hunks, so that a merge undoes them too. `local` is the file in
    /// the checkout's last commit that the target has. Returns `None` if it lacks such a hunk, which may
    /// then be a teammate's equal change, or if the thread had only a part of one.
    pub fn compute_base(mut self, local: Option<&FileContent>) -> Option<Option<FileContent>> {
        // The last delta may lack concurrent ones.
        self.add_content(self.own, false);
        let (mut text, mut end) = (String::new(), None);
        for (hunk, local_flags) in self.hunks.iter().zip(self.compare_content(local)) {
            if !hunk.presences.contains(&Presence::Undone) {
                continue;
            }
            if hunk.presences.contains(&Presence::Absent) || local_flags.contains(&false) {
                return None;
            }
            let Replacement { old, new } = hunk.replacement.clone();
            text += &self.base_lines[end.replace(old.end).unwrap_or(0)..old.start].concat();
            text += &self.target_lines[new].concat();
        }
        let Some(end) = end else {
            return Some(self.base.cloned());
        };
        Some(Some(FileContent {
            mode: self.base.unwrap_or(self.target).mode,
            bytes: (text + &self.base_lines[end..].concat()).into(),
        }))
    }

    /// Returns whether `content` has each item of [`Hunk::presences`], for each hunk.
    fn compare_content(&self, content: Option<&FileContent>) -> Vec<Vec<bool>> {
        let lines = split_lines(content);
        let changes = diff_lines(&self.base_lines, &lines);
        let flags = self.hunks.iter().map(|hunk| {
            let Replacement { old, new } = &hunk.replacement;
            let start = changes.partition_point(|change| change.old.end + MAX_SHIFT < old.start);
            let mut nearby_changes = (changes[start..].iter())
                .take_while(|change| change.old.start <= old.end + MAX_SHIFT);
            if hunk.distinctive_lines.is_empty() {
                return vec![nearby_changes.any(|change| {
                    change.old == *old
                        && lines[change.new.clone()] == self.target_lines[new.clone()]
                })];
            }
            let inserted_lines =
                FxHashSet::from_iter(nearby_changes.flat_map(|change| &lines[change.new.clone()]));
            Vec::from_iter(
                (hunk.distinctive_lines.iter()).map(|line| inserted_lines.contains(line)),
            )
        });
        flags.collect()
    }
}
