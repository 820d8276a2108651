//! Describes holds and replaced content to users, with the commands that end or restore them.

use std::borrow::Cow;
use std::fmt;
use std::path::Path;

use serde::Serialize;

use crate::error::Result;
use crate::layout::Layout;
use crate::record::ReplacedContent;
use crate::worktree::Worktree;
use cdg_client::holds::Hold;

/// An open hold, as one directory sees it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HoldStatus {
    pub id: String,
    #[serde(flatten)]
    pub hold: Hold,
    /// Whether this directory's disk shows the held changes.
    #[serde(rename = "own")]
    pub is_own: bool,
    /// `None` while the store lacks the message that opened the hold.
    pub reason: Option<String>,
    pub accept_command: String,
    pub drop_command: String,
}

impl HoldStatus {
    /// Formats the paths, the author and the reason.
    pub fn format_summary(&self) -> String {
        let source = match self.is_own {
            true => "this directory",
            false => &self.hold.author,
        };
        let reason = (self.reason.as_ref()).map_or(String::new(), |text| format!(": {text}"));
        format!(
            "{} (changed by {source}){reason}",
            self.hold.paths.join(", ")
        )
    }

    pub fn format_advice(&self) -> String {
        format!(
            "share it with `{}`, or discard it with `{}`",
            self.accept_command, self.drop_command
        )
    }
}

impl Worktree {
    /// Lists the open holds of this directory's branch. The paths in their commands are relative to
    /// `current_directory`, which is absolute.
    pub fn describe_holds(&mut self, current_directory: &Path) -> Result<Vec<HoldStatus>> {
        let (mut statuses, own_branches) = (Vec::new(), self.list_own_held_branches()?);
        for hold in self.list_holds()? {
            let (id, is_own) = (
                hold.get_id().to_owned(),
                own_branches.contains(&hold.branch),
            );
            let path = quote_path(self.get_layout(), &hold.paths[0], current_directory);
            let mut command = format!("cdg resolve {path}");
            if !is_own {
                command += &format!(" --hold {}", quote_argument(&id));
            }
            statuses.push(HoldStatus {
                id,
                is_own,
                reason: hold.read_reason(self.get_document())?,
                drop_command: format!("{command} --source HEAD"),
                accept_command: command,
                hold,
            });
        }
        Ok(statuses)
    }
}

/// A [`ReplacedContent`], as one directory sees it.
#[derive(Serialize)]
pub struct ReplacementStatus {
    #[serde(flatten)]
    content: ReplacedContent,
    /// Undoes the save, and keeps the later edits.
    revert_command: String,
    /// Also discards the later edits of the file.
    restore_command: String,
}

impl ReplacementStatus {
    /// The path in its commands is relative to `current_directory`, which is absolute.
    pub fn new(content: &ReplacedContent, layout: &Layout, current_directory: &Path) -> Self {
        let ids = Vec::from_iter(content.source.iter().map(ToString::to_string));
        let path = quote_path(layout, &content.path, current_directory);
        Self {
            revert_command: format!("cdg revert --save {} {path}", content.last_delta),
            restore_command: format!("cdg restore --source {} {path}", ids.join(",")),
            content: content.clone(),
        }
    }
}

impl fmt::Display for ReplacementStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ReplacedContent { path, author, .. } = &self.content;
        write!(
            formatter,
            "{path}: {author} replaced uncommitted content, possibly after a git command; \
             `{}` undoes that save, and `{}` also all later edits of the file",
            self.revert_command, self.restore_command
        )
    }
}

fn quote_path(layout: &Layout, path: &str, current_directory: &Path) -> String {
    let path = layout.get_root().join(path);
    let path = pathdiff::diff_paths(&path, current_directory).unwrap_or(path);
    quote_argument(&path.to_string_lossy())
}

/// Quotes `text` for a shell, so that it is neither expanded nor taken for an option.
fn quote_argument(text: &str) -> String {
    let text = match text.starts_with('-') {
        true => Cow::Owned(format!("./{text}")),
        false => text.into(),
    };
    let quoter = shlex::Quoter::new().allow_nul(true);
    quoter.quote(&text).expect("NUL is allowed").into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_stays_one_literal_argument() {
        for (path, expected) in [
            ("src/app.py", "src/app.py"),
            ("a b/$(x).py", "'a b/$(x).py'"),
            ("--source", "./--source"),
        ] {
            assert_eq!(quote_argument(path), expected);
        }
    }
}
