//! What the inputs of the running shell calls say about git.

use crate::diff::mentions_name;
use crate::disk::split_path;

/// The subcommands that can discard uncommitted work.
const DISCARDING_SUBCOMMANDS: [&str; 5] = ["checkout", "clean", "reset", "restore", "stash"];
/// The subcommands that can leave the result of a merge to a later `git commit`.
const MERGING_SUBCOMMANDS: [&str; 4] = ["cherry-pick", "merge", "pull", "revert"];
const NO_COMMIT_OPTIONS: [&str; 3] = ["-n", "--no-commit", "--squash"];
/// The subcommands that write no file, or whose changes are ordinary edits.
const EDITING_SUBCOMMANDS: [&str; 17] = [
    "add",
    "blame",
    "branch",
    "commit",
    "config",
    "diff",
    "fetch",
    "grep",
    "log",
    "ls-files",
    "mv",
    "push",
    "rev-parse",
    "rm",
    "show",
    "status",
    "tag",
];

/// The programs that write no file without a redirection, whatever their options.
const READING_PROGRAMS: [&str; 11] = [
    "cat", "cd", "diff", "echo", "grep", "head", "ls", "pwd", "sleep", "tail", "wc",
];

/// The programs other than `sed`, `mv` and `install` that can replace a file instead of writing into it.
const REPLACING_PROGRAMS: [&str; 4] = ["patch", "perl", "rsync", "sponge"];

#[derive(Default)]
pub struct RunningCommands(pub(super) Vec<String>);

fn split_commands(input: &str) -> impl Iterator<Item = &str> {
    input.split(['\n', ';', '&', '|', '(', ')', '`'])
}

/// Returns the subcommand of git that `command` runs, and its arguments without redirections.
fn parse_git_command(command: &str) -> Option<(&str, Vec<&str>)> {
    let mut words = (command.split_whitespace()).map(|word| word.trim_matches(['"', '\'']));
    words.find(|word| *word == "git" || word.ends_with("/git"))?;
    loop {
        match words.next()? {
            "-c" | "-C" => drop(words.next()),
            word if word.starts_with('-') => {}
            name => return Some((name, words.filter(|word| !word.contains('>')).collect())),
        }
    }
}

fn find_git_subcommand(command: &str) -> Option<&str> {
    Some(parse_git_command(command)?.0)
}

fn has_option(arguments: &[&str], short_name: char, long_name: &str) -> bool {
    let mut options = arguments.iter().filter_map(|word| word.strip_prefix('-'));
    options.any(|option| match option.strip_prefix('-') {
        Some(name) => name == long_name,
        None => {
            option.contains(short_name) && option.chars().all(|letter| "SWfmpq".contains(letter))
        }
    })
}

/// Returns whether `pathspec` matches `path` in some current directory, or after some expansion.
fn may_match_path(pathspec: &str, path: &str) -> bool {
    let name = split_path(pathspec.trim_end_matches('/')).1;
    pathspec.contains(['*', '?', '[', '{', '$', ':', '\\'])
        || pathspec.starts_with(['/', '~'])
        || pathspec.contains("..")
        || name == "."
        || path.split(['/', ' ']).any(|part| part == name)
}

/// Returns whether `command` may replace uncommitted work in `path`, other than by a stash.
fn may_restore_path(command: &str, path: &str) -> bool {
    let Some((name, arguments)) = parse_git_command(command) else {
        return false;
    };
    let has_any = |options: &[&str]| arguments.iter().any(|word| options.contains(word));
    let (is_forced, is_patch) = (
        has_option(&arguments, 'f', "force"),
        has_option(&arguments, 'p', "patch"),
    );
    let separator_index = arguments.iter().position(|word| *word == "--");
    let operands = arguments[separator_index.unwrap_or(0)..].iter();
    let operands = Vec::from_iter(operands.filter(|word| !word.starts_with('-')));
    let is_selected = operands.is_empty()
        || operands.iter().any(|operand| may_match_path(operand, path))
        || mentions_name(command, "xargs")
        || command.contains("--pathspec-from-file")
        // The only operand may be a revision.
        || (separator_index.is_none() && (is_forced || is_patch));
    match name {
        "checkout" if has_any(&["-b", "-B"]) => is_forced,
        "checkout" | "checkout-index" => is_selected,
        "reset" => has_any(&["--hard", "--keep", "--merge"]),
        "restore" => {
            is_selected
                && (!has_option(&arguments, 'S', "staged")
                    || has_option(&arguments, 'W', "worktree"))
        }
        "switch" => is_forced || has_any(&["--discard-changes"]),
        _ => false,
    }
}

/// Returns whether `command`, which may restore `path`, has no operand or one that is known to select it.
/// Another may be a branch, a variable or a path elsewhere.
fn selects_path(command: &str, path: &str) -> bool {
    parse_git_command(command).is_some_and(|(name, mut operands)| {
        let may_name_branch = name == "checkout" && !operands.contains(&"--");
        operands.retain(|word| !word.starts_with('-') && !word.starts_with("HEAD"));
        name == "reset"
            || operands.is_empty()
            || operands.iter().any(|operand| {
                let last = split_path(operand.trim_end_matches('/')).1;
                last == "."
                    || last == split_path(path).1
                    || last
                        .strip_prefix('*')
                        .is_some_and(|suffix| path.ends_with(suffix))
                    || (!may_name_branch && path.split('/').any(|part| part == last))
            })
    })
}

/// Returns whether `command` runs `rm`, `unlink` or `find -name PATTERN -delete`, and its operands
/// do not rule out `path`.
fn may_remove_path(command: &str, path: &str) -> bool {
    let words = Vec::from_iter(command.split_whitespace());
    let may_match = |operand: &&str| {
        let operand = operand.replace(['"', '\''], "");
        let name = split_path(operand.trim_end_matches('/')).1;
        match name.contains('*') && !may_match_path(&name.replace('*', "_"), "") {
            true => name.split('*').all(|literal| path.contains(literal)),
            false => may_match_path(name, path),
        }
    };
    if words.contains(&"-delete") {
        return (words.windows(2)).any(|pair| pair[0] == "-name" && may_match(&pair[1]));
    }
    let arguments = words
        .iter()
        .skip_while(|word| !["rm", "unlink"].contains(word));
    let mut operands =
        (arguments.skip(1)).filter(|word| !word.starts_with('-') && !word.contains('>'));
    let has_unknown_operands = mentions_name(command, "xargs") || operands.clone().next().is_none();
    (has_unknown_operands && mentions_name(command, "rm")) || operands.any(may_match)
}

/// Returns whether `command` is a `git stash` that changes files.
fn is_writing_stash(command: &str) -> bool {
    parse_git_command(command).is_some_and(|(name, arguments)| {
        name == "stash"
            && !matches!(
                arguments[..],
                ["clear" | "create" | "drop" | "list" | "show" | "store", ..]
            )
    })
}

/// Returns whether `command` is `sed -i` or `perl -i`, which replace a file as git does.
fn is_in_place_editor(command: &str) -> bool {
    let mut words = command.split_whitespace();
    words.any(|word| matches!(word, "perl" | "sed"))
        && words.any(|word| {
            ["-i", "-Ei", "-pi", "-0pi", "-ri", "--in-place"]
                .iter()
                .any(|option| word.starts_with(option))
        })
}

impl RunningCommands {
    fn list_commands(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|input| split_commands(input))
    }

    /// Returns whether `predicate` accepts a command. In it, a `$` stands for the arguments of a
    /// command substitution, or the rest of a quoted path.
    fn has_expanded_command(&self, predicate: impl Fn(&str) -> bool) -> bool {
        (self.0.iter())
            .any(|input| split_commands(&input.replace(['`', '('], "$;")).any(&predicate))
    }

    pub(super) fn has_git_clean(&self) -> bool {
        (self.list_commands()).any(|command| find_git_subcommand(command) == Some("clean"))
    }

    pub(super) fn has_discarding_command(&self) -> bool {
        (self.list_commands().filter_map(find_git_subcommand))
            .any(|name| DISCARDING_SUBCOMMANDS.contains(&name))
    }

    /// Returns whether a git command other than a stash is known to replace uncommitted work in `path`.
    pub(super) fn has_restoring_command(&self, path: &str) -> bool {
        (self.list_commands())
            .any(|command| may_restore_path(command, path) && selects_path(command, path))
    }

    /// Returns whether a git command may replace uncommitted work in `path`.
    pub(super) fn has_overwriting_command(&self, path: &str) -> bool {
        self.has_expanded_command(|command| {
            may_restore_path(command, path) || is_writing_stash(command)
        })
    }

    /// Returns whether a call runs `git reset`, and none runs one that writes files.
    pub(super) fn has_only_soft_resets(&self) -> bool {
        let resets = Vec::from_iter(
            self.list_commands()
                .filter(|command| find_git_subcommand(command) == Some("reset")),
        );
        !resets.is_empty()
            && (resets.iter())
                .all(|command| command.split_whitespace().any(|word| word == "--soft"))
    }

    pub(super) fn has_restore_of(&self, path: &str) -> bool {
        self.list_commands().any(|command| {
            find_git_subcommand(command) == Some("restore")
                && mentions_name(command, split_path(path).1)
        })
    }

    /// Returns whether `git checkout` or `git restore` writes `path` by name.
    pub(super) fn has_checkout_of(&self, path: &str) -> bool {
        self.list_commands().any(|command| {
            matches!(find_git_subcommand(command), Some("checkout" | "restore"))
                && mentions_name(command, split_path(path).1)
                && !mentions_name(command, "staged")
        })
    }

    /// Returns whether a git command leaves the result of a merge to a later `git commit`.
    pub(super) fn has_uncommitted_merge(&self) -> bool {
        self.list_commands().any(|command| {
            find_git_subcommand(command).is_some_and(|name| MERGING_SUBCOMMANDS.contains(&name))
                && (command.split_whitespace()).any(|word| NO_COMMIT_OPTIONS.contains(&word))
        })
    }

    /// Returns whether a call runs `git commit`, and none runs a git command that merges.
    pub(super) fn has_commit_without_merge(&self) -> bool {
        let list_names = || self.list_commands().filter_map(find_git_subcommand);
        list_names().any(|name| name == "commit")
            && list_names().all(|name| name != "stash" && !MERGING_SUBCOMMANDS.contains(&name))
    }

    pub(super) fn has_move(&self) -> bool {
        (self.list_commands()).any(|command| mentions_name(command, "mv"))
    }

    /// Returns whether a call has an `rm` that may remove `path`.
    pub(super) fn has_removal(&self, path: &str) -> bool {
        self.has_expanded_command(|command| may_remove_path(command, path))
    }

    /// Returns whether a command other than git names the file at `path`.
    pub(super) fn has_file_argument(&self, path: &str) -> bool {
        (self.0.iter()).any(|input| has_file_argument(input, path))
    }

    pub(super) fn has_only_editing_subcommands(&self) -> bool {
        (self.list_commands().filter_map(find_git_subcommand))
            .all(|name| EDITING_SUBCOMMANDS.contains(&name))
    }

    /// Returns whether one call edits `path` and stages or commits, and no call lets git write files.
    pub(super) fn has_staged_edit(&self, path: &str) -> bool {
        let is_staging = |command| matches!(find_git_subcommand(command), Some("add" | "commit"));
        (self.0.iter())
            .any(|input| has_file_argument(input, path) && split_commands(input).any(is_staging))
            && self.has_only_editing_subcommands()
    }

    /// Returns whether a call has a program that can replace a file, as git does.
    pub(super) fn has_replacement(&self) -> bool {
        self.has_move()
            || self.list_commands().any(|command| {
                // `install` is also a subcommand of package managers.
                let command = command.trim_start_matches("command:").trim_start();
                is_in_place_editor(command)
                    || command.starts_with("install ")
                    || REPLACING_PROGRAMS
                        .iter()
                        .any(|name| mentions_name(command, name))
            })
    }

    /// Returns whether a call replaces `path`, and then runs only commands that neither write files
    /// nor last long enough for a person to run git.
    pub(super) fn has_final_replacement(&self, path: &str) -> bool {
        let is_brief = |command: &str| {
            (command.split_whitespace().next()).is_none_or(|program| {
                program == "git" || (program != "sleep" && READING_PROGRAMS.contains(&program))
            })
        };
        self.0.iter().any(|input| {
            let script = input
                .rsplit_once("\ndescription: ")
                .map_or(input.as_str(), |parts| parts.0);
            (split_commands(&script.replace("2>&1", ""))
                .filter(|command| !is_brief(command))
                .last())
            .is_some_and(|command| is_in_place_editor(command) && has_file_argument(command, path))
        }) && self.has_only_editing_subcommands()
    }
}

fn has_file_argument(input: &str, path: &str) -> bool {
    split_commands(input).any(|command| {
        mentions_name(command, split_path(path).1) && find_git_subcommand(command).is_none()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removal_explains_only_the_paths_that_its_operands_may_match() {
        for (command, expected) in [
            ("rm -f a 'src/new file.py' 2>/dev/null", true),
            ("git rm -r /home/shop/src/", true),
            ("rm src/*.py", true),
            ("rm -r *", true),
            ("rm a $(ls)", true),
            ("find . -exec rm {} +", true),
            ("ls | xargs -I% rm %", true),
            ("rm -rf build /tmp/output src/other.py 2>/dev/null", false),
            ("find . -name 'new*' -delete", true),
            ("unlink 'src/new file.py'", true),
            (
                "find . -name 'old*' -delete -o -name '*.pyc' -delete",
                false,
            ),
            ("rm -rf *.egg-info $HOME/cache", false),
        ] {
            let commands = RunningCommands(vec![format!("Bash\ncommand: {command}")]);
            assert_eq!(
                commands.has_removal("src/new file.py"),
                expected,
                "{command}"
            );
        }
    }
}
