//! Lines and columns of a file, on disk and in a version.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cdg_graph::Frontier;
use cdg_worktree::Worktree;

use crate::revisions::resolve_revision;

/// `FILE[:LINE[:COLUMN]]`. Lines and columns count from 1, and a column is a Unicode scalar value.
pub struct Location {
    pub path: String,
    pub line: Option<usize>,
    pub column: Option<usize>,
}

impl Location {
    pub fn parse(worktree: &Worktree, argument: &str) -> Result<Self> {
        Self::parse_with(argument, |path| {
            Ok(worktree.get_layout().get_thread_path(path)?)
        })
    }

    /// `root` is that of a git checkout without a thread.
    pub fn parse_in_checkout(root: &Path, argument: &str) -> Result<Self> {
        Self::parse_with(argument, |path| {
            let directory = std::path::absolute(path)?.with_file_name("");
            let absolute_path = directory
                .canonicalize()
                .unwrap_or(directory)
                .join(path.file_name().unwrap_or_default());
            Ok((absolute_path.strip_prefix(root))
                .with_context(|| format!("{path:?} is outside the git checkout"))?
                .to_string_lossy()
                .into_owned())
        })
    }

    /// `resolve_path` makes a path relative to the root of the checkout.
    fn parse_with(
        argument: &str,
        resolve_path: impl FnOnce(&Path) -> Result<String>,
    ) -> Result<Self> {
        // Compilers and grep print a colon after the last number.
        let (mut path, mut numbers) = (argument.strip_suffix(':').unwrap_or(argument), Vec::new());
        while numbers.len() < 2
            && Path::new(path).symlink_metadata().is_err()
            && let Some((prefix, suffix)) = path.rsplit_once(':')
            && let Ok(number) = suffix.parse::<usize>()
        {
            ensure!(
                number > 0,
                "invalid location {argument:?}: lines and columns count from 1"
            );
            numbers.insert(0, number);
            path = prefix;
        }
        Ok(Self {
            path: resolve_path(Path::new(path))?,
            line: numbers.first().copied(),
            column: numbers.get(1).copied(),
        })
    }

    /// Returns `revision`, or else the version that the file on disk shows, and the text there.
    /// Without `revision`, converts the line number on disk to the one in that text.
    pub fn read_text(
        &mut self,
        worktree: &mut Worktree,
        revision: Option<&str>,
    ) -> Result<(Frontier, String)> {
        let Some(revision) = revision else {
            let version = worktree.get_disk_version(&self.path)?;
            return self.read_mapped_text(worktree, version);
        };
        let version = resolve_revision(worktree, revision)?;
        let text = worktree.get_document().read_file(&version, &self.path)?;
        Ok((version, text))
    }

    /// As [`Self::read_text`] without a revision, but the version has no held change. A delta that
    /// descends from one would accept it.
    pub fn read_published_text(&mut self, worktree: &mut Worktree) -> Result<(Frontier, String)> {
        let (mut version, head) = (worktree.get_disk_version(&self.path)?, worktree.get_head()?);
        if !worktree.get_document().contains_version(&head, &version)? {
            version = worktree
                .get_document()
                .intersect_versions(&version, &head)?;
        }
        self.read_mapped_text(worktree, version)
    }

    /// Reads the text at `version`, and converts the line number on disk to the one in that text.
    fn read_mapped_text(
        &mut self,
        worktree: &mut Worktree,
        version: Frontier,
    ) -> Result<(Frontier, String)> {
        let path = &self.path;
        let text = worktree.get_document().read_file(&version, path)?;
        // Conflict markers, git filters and holds make the two texts differ.
        let disk_path = worktree.get_layout().get_root().join(path);
        if let Some(number) = self.line
            && disk_path
                .symlink_metadata()
                .is_ok_and(|metadata| metadata.is_file())
            && let Some(disk_text) = cdg_worktree::diff::decode_disk_text(
                std::fs::read(&disk_path).with_context(|| format!("cannot read {path}"))?,
            )
        {
            let is_converted = worktree.matches_index(path)?;
            let index = cdg_worktree::diff::map_line_index(&disk_text, &text, number - 1, is_converted).with_context(|| {
                format!("line {number} of {path} is not recorded as it is on disk, as with conflict markers, a git filter or a held change")
            })?;
            self.line = Some(index + 1);
        }
        Ok((version, text))
    }

    /// Returns the offset and the length of the column in `line`, or else of the whole line.
    pub fn get_range(&self, line: &Line<'_>) -> (u64, u64) {
        match self.column {
            Some(column) => (line.offset + column as u64 - 1, 1),
            None => (line.offset, line.length),
        }
    }

    /// Returns the line of this location in `text`, and checks that it has the column.
    pub fn find_line<'a>(&self, text: &'a str) -> Result<Option<Line<'a>>> {
        let (path, Some(number)) = (&self.path, self.line) else {
            return Ok(None);
        };
        let line = list_lines(text).nth(number - 1).with_context(|| {
            format!(
                "line {number} is out of range: the line count of {path} is {}",
                list_lines(text).count()
            )
        })?;
        let (column, length) = (self.column.unwrap_or(1), line.length);
        ensure!(
            column as u64 <= length,
            "column {column} is out of range: line {number} of {path} ends at column {length}"
        );
        Ok(Some(line))
    }
}

/// `START,END:FILE`, `START,+COUNT:FILE` or `LINE:FILE`.
pub struct LineRange {
    pub first: Location,
    pub last: Location,
}

impl LineRange {
    /// `parse_location` parses `FILE:LINE`.
    pub fn parse(
        argument: &str,
        parse_location: impl Fn(&str) -> Result<Location>,
    ) -> Result<Self> {
        let split_argument = || {
            let (numbers, path) = argument.split_once(':')?;
            let (start, end) = numbers.split_once(',').unwrap_or((numbers, numbers));
            let (start, number) = (start.parse::<usize>().ok()?, end.parse::<usize>().ok()?);
            let end = if end.starts_with('+') {
                start.checked_add(number)?.checked_sub(1)?
            } else {
                number
            };
            (1..=end).contains(&start).then_some((path, start, end))
        };
        let (path, start, end) = split_argument().with_context(|| {
            format!("invalid range {argument:?}: expected START,END:FILE or START,+COUNT:FILE, with 1 <= START <= END")
        })?;
        Ok(Self {
            first: parse_location(&format!("{path}:{start}"))?,
            last: parse_location(&format!("{path}:{end}"))?,
        })
    }

    /// Returns the offset and the length of the lines in `text`.
    pub fn find_characters(&self, text: &str) -> Result<(u64, u64)> {
        let lines = self.first.find_line(text)?.zip(self.last.find_line(text)?);
        let (first, last) = lines.context("the range names no line")?;
        Ok((first.offset, last.offset + last.length - first.offset))
    }
}

#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub number: usize,
    /// In Unicode scalar values.
    pub offset: u64,
    /// In Unicode scalar values, with the line ending.
    pub length: u64,
    /// Without the line ending.
    pub text: &'a str,
}

/// A byte-order mark is not part of line 1, because editors give it no column.
pub fn list_lines(text: &str) -> impl Iterator<Item = Line<'_>> {
    let visible_text = text.strip_prefix('\u{feff}');
    let mut offset = u64::from(visible_text.is_some());
    visible_text
        .unwrap_or(text)
        .split_inclusive('\n')
        .zip(1..)
        .map(move |(text, number)| {
            let length = text.chars().count() as u64;
            offset += length;
            Line {
                number,
                offset: offset - length,
                length,
                text: text.lines().next().unwrap_or_default(),
            }
        })
}

/// Returns the line that holds `offset`, or the last one, and the column of `offset` in it.
pub fn locate_offset<'a>(lines: &[Line<'a>], offset: u64) -> (Line<'a>, u64) {
    let index = lines
        .partition_point(|line| line.offset <= offset)
        .saturating_sub(1);
    let line = lines.get(index).copied().unwrap_or(Line {
        number: 1,
        offset: 0,
        length: 0,
        text: "",
    });
    (line, offset.saturating_sub(line.offset) + 1)
}
