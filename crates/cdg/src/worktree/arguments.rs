//! Arguments that several commands share: revisions, paths, text locations and link targets.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cdg_graph::{DeltaId, Frontier};
use cdg_worktree::{Worktree, is_within_path};
use serde::Serialize;

use super::output::FormatArguments;

#[derive(clap::Args)]
pub struct LinkArguments {
    /// Base URL of the viewer in printed links
    #[arg(long, env = "CDG_WEB_URL", value_name = "URL")]
    #[arg(default_value_t = format!("http://{}", cdg_web::DEFAULT_ADDRESS))]
    pub web_url: String,
}

/// Resolves `HEAD`, `WORKTREE`, a branch name or comma-separated delta IDs. A `^` after one delta
/// selects its parents.
pub fn resolve_revision(worktree: &mut Worktree, revision: &str) -> Result<Frontier> {
    if revision == "WORKTREE" {
        return Ok(worktree.get_worktree_version()?);
    }
    if revision != worktree.get_branch() && worktree.get_document().get_head(revision).is_ok() {
        for mut source in worktree.open_source_directories(revision)? {
            source.record_changes()?;
        }
        // Git may have moved the fork of that name to another branch.
        let (branch, _) = worktree.find_source_branches(revision)?;
        if branch != worktree.get_branch() {
            return Ok(worktree.get_document().get_head(&branch)?);
        }
    }
    let head = worktree.get_head()?;
    let document = worktree.get_document();
    if revision == "HEAD" {
        return Ok(head);
    }
    if let Ok(branch_head) = document.get_head(revision) {
        return Ok(branch_head);
    }
    if let Some(child) = revision.strip_suffix('^') {
        let version = resolve_revision(worktree, child)?;
        ensure!(
            version.len() == 1,
            "revision {child:?} is {} deltas, but ^ needs one",
            version.len()
        );
        let (delta, header) = (
            version[0],
            worktree.get_document().get_run_structure(version[0])?,
        );
        if delta == header.id {
            return Ok(header.parents);
        }
        return Ok(DeltaId::new(delta.actor, delta.sequence - 1).into());
    }
    let parse_id = |id: &str| {
        id.trim()
            .parse()
            .ok()
            .filter(|id| document.get_graph().contains(*id))
    };
    let version: Option<Frontier> = revision.split(',').map(parse_id).collect();
    version.with_context(|| {
        format!(
            "unknown revision {revision:?}: expected HEAD, WORKTREE, a branch, or delta IDs from `cdg log`"
        )
    })
}

/// Files and directories given on the command line. With none, it matches every path.
pub struct PathFilter {
    pub prefixes: Vec<String>,
}

impl PathFilter {
    pub fn new(worktree: &Worktree, paths: &[PathBuf]) -> Result<Self> {
        let prefixes = paths
            .iter()
            .map(|path| worktree.get_layout().get_thread_path(path));
        Ok(Self {
            prefixes: prefixes.collect::<Result<_, _>>()?,
        })
    }

    pub fn matches_path(&self, path: &str) -> bool {
        self.prefixes.is_empty()
            || self
                .prefixes
                .iter()
                .any(|prefix| is_within_path(path, prefix))
    }
}

/// Splits `[REVISION]... [PATH]... [-- PATH...]` as git does: before `--`, a path must exist.
pub fn split_revisions(
    worktree: &mut Worktree,
    ambiguous: &[String],
    mut paths: Vec<PathBuf>,
) -> Result<(Vec<Frontier>, PathFilter)> {
    let mut versions = Vec::new();
    for argument in ambiguous {
        match resolve_revision(worktree, argument) {
            Err(_) if Path::new(argument).symlink_metadata().is_ok() => paths.push(argument.into()),
            result => versions.push(result?),
        }
    }
    Ok((versions, PathFilter::new(worktree, &paths)?))
}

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

    /// `resolve_path` makes a path relative to the root of the checkout.
    pub fn parse_with(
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

#[derive(Clone, Copy, Serialize)]
pub struct Line<'a> {
    #[serde(rename = "line")]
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

#[derive(clap::Args)]
pub struct BlameArguments {
    /// Lines and columns count from 1. A line without a column means its last change, apart from whitespace
    #[arg(value_name = "FILE[:LINE[:COLUMN]]")]
    pub location: String,
    /// Blame this version instead of the file on disk
    #[arg(short, long)]
    pub revision: Option<String>,
    /// The project whose threads wrote the committed text [default: that of the thread, of `cdg enable`, or the name of the remote]
    #[arg(long, env = "CDG_PROJECT")]
    pub project: Option<String>,
    #[command(flatten)]
    pub links: LinkArguments,
    #[command(flatten)]
    pub format: FormatArguments,
}
