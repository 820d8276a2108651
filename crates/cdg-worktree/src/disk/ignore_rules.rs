//! Git's ignore rules, with one difference: a rule stays in force after it leaves `.gitignore`.
//!
//! Recording is automatic, so checking out a commit from before the rule for `.env`, or receiving
//! a remote edit that removes it, would otherwise upload the file.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use ignore::Match;
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::handle::DirectoryHandle;
use crate::git::Repository;

/// Credential files, agent settings and editors' temporary files. Any `.gitignore` overrides them.
const DEFAULT_RULES: &str = "\
.env\n.env.*\n!.env.example\n!.env.sample\n!.env.template\n\
/.claude/settings.local.json\n/.codex/hooks.json\n.DS_Store\n\
*~\n.*.sw?\n.#*\n\\#*#\n4913\n*.tmp\n*.tmp.[0-9]*\n*.crswap\n*___jb_???___\n.goutputstream-*\n";

/// The rules that apply inside one directory. They are compiled on first use, because most scans
/// find no new name.
pub struct IgnoreRules {
    parent: Option<Arc<IgnoreRules>>,
    directory: String,
    source: RuleSource,
    matchers: OnceLock<Vec<Gitignore>>,
    is_directory_ignored: OnceLock<bool>,
}

enum RuleSource {
    /// The defaults, `core.excludesFile` and `info/exclude`.
    Base(Option<Repository>),
    Versions(Vec<String>),
}

impl IgnoreRules {
    /// Returns the rules that have a lower priority than the root's `.gitignore`.
    pub fn create_base(root: &Path) -> Arc<Self> {
        Self::new(None, "", RuleSource::Base(Repository::open(root)))
    }

    pub fn enter_directory(self: &Arc<Self>, directory: &str, texts: &[String]) -> Arc<Self> {
        Self::new(
            Some(self.clone()),
            directory,
            RuleSource::Versions(texts.to_vec()),
        )
    }

    fn new(parent: Option<Arc<Self>>, directory: &str, source: RuleSource) -> Arc<Self> {
        Arc::new(Self {
            parent,
            directory: directory.to_owned(),
            source,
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

    /// Returns whether this level ignores `path`, or `None` if no rule mentions it.
    fn match_path(&self, path: &str, is_directory: bool) -> Option<bool> {
        let relative = path[self.directory.len()..].trim_start_matches('/');
        let mut result = None;
        for matcher in self.matchers.get_or_init(|| self.source.compile()) {
            result = match matcher.matched(relative, is_directory) {
                Match::Ignore(_) => return Some(true),
                Match::Whitelist(_) => Some(false),
                Match::None => None,
            };
        }
        result
    }
}

impl RuleSource {
    fn compile(&self) -> Vec<Gitignore> {
        match self {
            Self::Versions(texts) => texts.iter().map(|text| compile_rules(text)).collect(),
            Self::Base(repository) => {
                let global_file = ignore::gitignore::gitconfig_excludes_path();
                let files = match repository {
                    Some(repository) => repository.list_exclude_files(global_file),
                    None => Vec::from_iter(global_file),
                };
                let mut text = DEFAULT_RULES.to_owned();
                for bytes in files.iter().filter_map(|file| std::fs::read(file).ok()) {
                    text.push_str(&String::from_utf8_lossy(&bytes));
                    text.push('\n');
                }
                vec![compile_rules(&text)]
            }
        }
    }
}

fn compile_rules(text: &str) -> Gitignore {
    let mut builder = GitignoreBuilder::new(".");
    for line in list_rules(text) {
        // Git also skips a line that is not a valid pattern.
        builder.add_line(None, line).ok();
    }
    builder.build().unwrap_or_else(|_| compile_rules("*"))
}

fn list_rules(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}'));
    lines.filter(|line| !line.trim().is_empty() && !line.starts_with('#'))
}

/// Appends the directory's current `.gitignore` to `texts`, and drops the versions that ignore
/// nothing more than it does. Returns whether `texts` changed.
pub fn update_ignore_texts(directory: &DirectoryHandle, texts: &mut Vec<String>) -> bool {
    const NAME: &str = ".gitignore";
    let metadata = directory.get_child_metadata(NAME).ok().flatten();
    let content = metadata.and_then(|metadata| directory.read_file(NAME, &metadata).ok());
    let bytes = content.map(|content| content.bytes).unwrap_or_default();
    let current = String::from_utf8_lossy(&bytes);
    if texts.last().map_or("", String::as_str) == current {
        return false;
    }
    texts.retain(|old| !is_superseded(old, &current));
    texts.push(current.into_owned());
    true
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
        let base = IgnoreRules::new(None, "", RuleSource::Versions(vec![DEFAULT_RULES.into()]));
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
