//! Git's ignore rules, with one difference: a rule stays in force after it leaves `.gitignore`.
//!
//! Recording is automatic, so checking out a commit from before the rule for `.env`, or receiving
//! a remote edit that removes it, would otherwise upload the file.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, LazyLock, OnceLock};

use cdg_delta::FileMode;
use gix_ignore::glob::Pattern;
use gix_ignore::glob::pattern::Case;
use gix_ignore::glob::wildmatch::Mode;

use super::handle::DirectoryHandle;
use super::split_path;
use crate::error::{IoContext, Result};

pub const IGNORE_FILE_NAME: &str = ".gitignore";
/// Credential files, agent settings and editors' temporary files. Any `.gitignore` overrides them.
const DEFAULT_RULES: &str = "\
.env\n.env.*\n!.env.example\n!.env.sample\n!.env.template\n\
/.claude/settings.local.json\n/.codex/hooks.json\n.DS_Store\n\
/.github/hooks/cdg.json\n/.gemini/settings.json\n/.opencode/plugins/cdg.js\n\
*~\n.*.sw?\n.#*\n\\#*#\n4913\n*.tmp\n*.tmp.[0-9]*\n*.crswap\n*___jb_???___\n.goutputstream-*\n";

/// The rules that apply inside one directory. They are compiled on first use, because most scans
/// find no new name.
pub struct IgnoreRules {
    parent: Option<Arc<IgnoreRules>>,
    directory: String,
    source: RuleSource,
    case: Case,
    /// The `core.excludesFile` and `info/exclude` of each submodule, by its path.
    submodule_files: Arc<BTreeMap<String, Vec<PathBuf>>>,
    matchers: OnceLock<Vec<Vec<Pattern>>>,
    is_directory_ignored: OnceLock<bool>,
}

enum RuleSource {
    /// The defaults, and then these files: `core.excludesFile` and `info/exclude`.
    Base {
        files: Vec<PathBuf>,
        read_failure: OnceLock<(PathBuf, String)>,
    },
    /// The versions of a `.gitignore`, after the files of the submodule whose root this is.
    Versions(Vec<PathBuf>, Vec<String>),
}

impl IgnoreRules {
    /// Returns the rules that have a lower priority than the root's `.gitignore`.
    pub fn create_base(
        files: Vec<PathBuf>,
        submodule_files: BTreeMap<String, Vec<PathBuf>>,
        ignores_case: bool,
    ) -> Arc<Self> {
        let case = if ignores_case {
            Case::Fold
        } else {
            Case::Sensitive
        };
        let source = RuleSource::Base {
            files,
            read_failure: OnceLock::new(),
        };
        Self::new(None, "", source, case, submodule_files.into())
    }

    pub fn enter_directory(self: &Arc<Self>, directory: &str, texts: &[String]) -> Arc<Self> {
        Self::new(
            Some(self.clone()),
            directory,
            RuleSource::Versions(
                self.submodule_files
                    .get(directory)
                    .cloned()
                    .unwrap_or_default(),
                texts.to_vec(),
            ),
            self.case,
            self.submodule_files.clone(),
        )
    }

    /// Fails if these base rules have ignored every path, because one of their files could not be read.
    pub fn check_reads(&self) -> Result<()> {
        if let RuleSource::Base { read_failure, .. } = &self.source
            && let Some((path, message)) = read_failure.get()
        {
            return Err(io::Error::other(message.clone())).add_context("read", path);
        }
        Ok(())
    }

    fn new(
        parent: Option<Arc<Self>>,
        directory: &str,
        source: RuleSource,
        case: Case,
        submodule_files: Arc<BTreeMap<String, Vec<PathBuf>>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            parent,
            directory: directory.to_owned(),
            source,
            case,
            submodule_files,
            matchers: OnceLock::new(),
            is_directory_ignored: OnceLock::new(),
        })
    }

    /// `path` is relative to the root and names a direct child of this directory.
    pub fn is_ignored(&self, path: &str, is_directory: bool) -> bool {
        let is_directory_ignored = self.is_directory_ignored.get_or_init(|| {
            let parent = self.parent.as_ref().filter(|_| !self.directory.is_empty());
            parent.is_some_and(|parent| parent.is_ignored(&self.directory, true))
        });
        let mut levels = std::iter::successors(Some(self), |rules| rules.parent.as_deref());
        *is_directory_ignored
            || levels.find_map(|rules| rules.match_path(path, is_directory)) == Some(true)
    }

    /// Returns whether a `!` rule of a current `.gitignore` admits `path` to git.
    pub fn is_negated(&self, path: &str, is_directory: bool) -> bool {
        let levels = std::iter::successors(Some(self), |rules| rules.parent.as_deref());
        let result = levels
            .filter(|rules| rules.parent.is_some())
            .find_map(|rules| {
                let relative = path[rules.directory.len()..].trim_start_matches('/');
                let current = rules
                    .matchers
                    .get_or_init(|| rules.source.compile())
                    .last()?;
                match_patterns(current, relative, is_directory, rules.case)
            });
        match self
            .parent
            .as_ref()
            .filter(|_| self.is_directory_ignored.get() == Some(&true))
        {
            Some(parent) => {
                !result.unwrap_or_else(|| is_ignored_by_default(path))
                    && parent.is_negated(&self.directory, true)
            }
            None => result == Some(false),
        }
    }

    /// Returns whether this level ignores `path`, or `None` if no rule mentions it.
    fn match_path(&self, path: &str, is_directory: bool) -> Option<bool> {
        let relative = path[self.directory.len()..].trim_start_matches('/');
        let mut result = None;
        for matcher in self.matchers.get_or_init(|| self.source.compile()) {
            result = match_patterns(matcher, relative, is_directory, self.case);
            if result == Some(true) {
                break;
            }
        }
        result
    }
}

impl RuleSource {
    fn compile(&self) -> Vec<Vec<Pattern>> {
        match self {
            Self::Versions(files, texts) => {
                // An unreadable file may ignore any path.
                let excluded =
                    (!files.is_empty()).then(|| read_rule_files(files).unwrap_or("*".to_owned()));
                Vec::from_iter(excluded.iter().chain(texts).map(|text| compile_rules(text)))
            }
            Self::Base {
                files,
                read_failure,
            } => match read_rule_files(files) {
                Ok(text) => vec![compile_rules(&(DEFAULT_RULES.to_owned() + &text))],
                Err(failure) => {
                    read_failure.get_or_init(|| failure);
                    vec![compile_rules("*")]
                }
            },
        }
    }
}

/// Concatenates `files`. The error has the path of one that cannot be read, and the reason.
fn read_rule_files(files: &[PathBuf]) -> Result<String, (PathBuf, String)> {
    let mut text = String::new();
    for file in files {
        match std::fs::read(file) {
            Ok(bytes) => {
                text.push_str(String::from_utf8_lossy(&bytes).trim_start_matches('\u{feff}'))
            }
            // Git applies no such file either.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::PermissionDenied
                ) => {}
            Err(error) => return Err((file.clone(), error.to_string())),
        }
        text.push('\n');
    }
    Ok(text)
}

fn compile_rules(text: &str) -> Vec<Pattern> {
    let lines = gix_ignore::parse(text.as_bytes(), false);
    lines.map(|(pattern, ..)| pattern).collect()
}

/// Returns whether the last pattern that matches `path` ignores it.
fn match_patterns(
    patterns: &[Pattern],
    path: &str,
    is_directory: bool,
    case: Case,
) -> Option<bool> {
    let name_offset = path.rfind('/').map(|index| index + 1);
    let last_match = patterns.iter().rfind(|pattern| {
        pattern.matches_repo_relative_path(
            path.into(),
            name_offset,
            Some(is_directory),
            case,
            Mode::NO_MATCH_SLASH_LITERAL,
        )
    });
    last_match.map(|pattern| !pattern.is_negative())
}

pub fn is_ignored_by_default(path: &str) -> bool {
    static PATTERNS: LazyLock<Vec<Pattern>> = LazyLock::new(|| compile_rules(DEFAULT_RULES));
    match_patterns(&PATTERNS, path, false, Case::Sensitive) == Some(true)
}

/// Editors and downloads write under such a name, and then move the file into place.
pub fn is_staging_path(path: &str) -> bool {
    is_ignored_by_default(path) && !split_path(path).1.starts_with(".env")
}

fn list_rules(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}'));
    lines.filter(|line| !line.trim().is_empty() && !line.starts_with('#'))
}

/// Appends the directory's current `.gitignore` to `texts`, and drops the versions that ignore
/// nothing more than it does. Returns whether `texts` changed.
pub fn update_ignore_texts(
    directory: &DirectoryHandle,
    texts: &mut Vec<String>,
) -> io::Result<bool> {
    // Git does not follow a symlink of that name.
    let metadata = (directory.get_child_metadata(IGNORE_FILE_NAME)?).filter(|metadata| {
        metadata
            .get_mode()
            .is_some_and(|mode| mode != FileMode::Symlink)
    });
    let bytes = match metadata {
        Some(metadata) => directory.read_file(IGNORE_FILE_NAME, &metadata)?.bytes,
        None if texts.is_empty() => return Ok(false),
        None => Default::default(),
    };
    let current = String::from_utf8_lossy(&bytes);
    if texts.last().is_some_and(|last| *last == current) {
        return Ok(false);
    }
    texts.retain(|old| !is_superseded(old, &current));
    texts.push(current.into_owned());
    Ok(true)
}

/// Returns whether `new` is `old` with only non-negated rules inserted.
fn is_superseded(old: &str, new: &str) -> bool {
    let mut old_rules = list_rules(old).peekable();
    old_rules.peek().is_none()
        || (list_rules(new)
            .all(|rule| old_rules.next_if_eq(&rule).is_some() || !rule.starts_with('!'))
            && old_rules.next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retains_a_version_unless_the_new_one_ignores_as_much() {
        assert!(is_superseded("a\n!b\n", "# comment\r\na\r\nc\r\n!b\r\n"));
        assert!(!is_superseded("a\nb\n", "a\n"));
        assert!(!is_superseded("*.key\n", "*.key\n!server.key\n"));
    }

    #[test]
    fn nested_rules_override_outer_rules_but_not_ignored_directories() {
        let base = IgnoreRules::create_base(Vec::new(), BTreeMap::new(), false);
        let root = base.enter_directory("", &["\u{feff}*.log\r\n/build/\r\n".into()]);
        let source = root.enter_directory("src", &["!keep.log".into()]);
        let build = root.enter_directory("build", &["!keep.log".into()]);
        assert!(source.is_ignored("src/debug.log", false));
        assert!(source.is_ignored("src/.env", false));
        assert!(!source.is_ignored("src/keep.log", false));
        assert!(!source.is_ignored("src/build", true));
        assert!(build.is_ignored("build/keep.log", false));
    }
}
