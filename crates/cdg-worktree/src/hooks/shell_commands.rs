//! What the text of a shell command proves about its effects. Syntax that is not understood proves nothing.

use super::sed_scripts::is_plain_sed_command;

/// The programs that write no file without a redirection, whatever their options.
const READING_PROGRAMS: [&str; 14] = [
    "cat", "cd", "diff", "echo", "grep", "head", "ls", "nl", "printf", "pwd", "sleep", "tail",
    "true", "wc",
];
/// The other programs that leave each file which they write.
const WRITING_PROGRAMS: [&str; 4] = ["cp", "sed", "sort", "tee"];
/// The programs that neither remove a file nor write an argument to one, with their usual options.
const NEUTRAL_PROGRAMS: [&str; 7] = ["chmod", "cut", "mkdir", "rg", "rmdir", "touch", "tr"];
/// The programs that can remove a file, but write no argument to one in the working directory.
const REMOVING_PROGRAMS: [&str; 3] = ["git", "mv", "rm"];
/// These write no argument to a file of the working directory, and run none. No alias can replace them.
const PLAIN_GIT_COMMANDS: &str = "add blame branch checkout cherry-pick clean commit diff fetch init log ls-files \
    merge mv pull push rebase remote reset restore rev-parse revert rm show stash status switch tag worktree";
/// With one of these options, a program above runs an argument, or `git` writes one to a file.
const UNKNOWN_EFFECT_OPTIONS: [(&str, &str); 7] = [
    ("git", "--exec"),
    ("git", "--output"),
    ("git", "--receive-pack"),
    ("git", "--upload-pack"),
    ("rg", "--hostname-bin"),
    ("rg", "--pre"),
    ("sort", "--compress-program"),
];

#[derive(Default)]
struct Script<'a> {
    /// The words of each simple command.
    commands: Vec<Vec<&'a str>>,
    /// The files to which output is redirected.
    targets: Vec<&'a str>,
}

fn has_substitution(text: &str) -> bool {
    text.contains("$(") || text.contains('`')
}

/// Splits `text` after its first word. Returns `None` for an open quote or a command substitution.
fn split_word(text: &str) -> Option<(&str, &str)> {
    let (mut characters, mut quote) = (text.char_indices(), None);
    while let Some((offset, character)) = characters.next() {
        match (quote, character) {
            (Some(open), _) if open == character => quote = None,
            (Some('\''), _) => {}
            (_, '\\') => drop(characters.next()),
            (_, '`') => return None,
            (_, '$') if text[offset + 1..].starts_with('(') => return None,
            (None, '$') if text[offset + 1..].starts_with('\'') => return None,
            (None, '\'' | '"') => quote = Some(character),
            (None, ' ' | '\t' | '\n' | ';' | '&' | '|' | '(' | ')' | '<' | '>') => {
                return Some(text.split_at(offset));
            }
            _ => {}
        }
    }
    quote.is_none().then_some((text, ""))
}

/// Returns what follows the here-document at the start of `text`, which `delimiter` ends.
/// Only the `operator` `<<-` lets tabs precede the delimiter.
fn skip_here_document<'a>(text: &'a str, operator: &str, delimiter: &str) -> Option<&'a str> {
    let name = delimiter.replace(['\'', '"', '\\'], "");
    let mut rest = text;
    for line in text.split_inclusive('\n') {
        rest = &rest[line.len()..];
        let content = line.trim_start_matches(|character| character == '\t' && operator == "<<-");
        if content.trim_end_matches('\n') == name {
            break;
        }
        // Only an unquoted delimiter lets the shell expand the text.
        if name == delimiter && has_substitution(line) {
            return None;
        }
    }
    Some(rest)
}

/// Returns `None` if `command` may run a program that is not the first word of a simple command.
fn parse_script(command: &str) -> Option<Script<'_>> {
    let (mut script, mut rest) = (Script::default(), command);
    let (mut is_command_start, mut delimiters) = (true, Vec::new());
    loop {
        rest = rest.trim_start_matches([' ', '\t']);
        let Some(character) = rest.chars().next() else {
            return Some(script);
        };
        match character {
            '\\' if rest.starts_with("\\\n") => rest = &rest[2..],
            '#' => rest = rest.trim_start_matches(|other| other != '\n'),
            '\n' => {
                (rest, is_command_start) = (&rest[1..], true);
                for (operator, delimiter) in delimiters.drain(..) {
                    rest = skip_here_document(rest, operator, delimiter)?;
                }
            }
            ';' | '&' | '|' | '(' | ')' => (rest, is_command_start) = (&rest[1..], true),
            '<' | '>' => {
                let suffix = rest.trim_start_matches(['<', '>', '&', '-']);
                let operator = &rest[..rest.len() - suffix.len()];
                let target;
                (target, rest) = split_word(suffix.trim_start_matches(' '))?;
                let is_descriptor = operator.ends_with('&') && target.parse::<u8>().is_ok();
                if operator.contains('>') && !is_descriptor && target != "/dev/null" {
                    script.targets.push(target);
                }
                delimiters.extend(matches!(operator, "<<" | "<<-").then_some((operator, target)));
            }
            _ => {
                let word;
                (word, rest) = split_word(rest)?;
                // An array or a function starts here, not a subshell.
                if rest.starts_with('(') {
                    return None;
                }
                if std::mem::take(&mut is_command_start) {
                    script.commands.push(Vec::new());
                }
                script.commands.last_mut()?.push(word);
            }
        }
    }
}

/// Returns whether the arguments of the simple command `words` give its program no further effects.
fn has_plain_arguments(words: &[&str]) -> bool {
    let unquoted = words[1..].iter().map(|word| shlex::split(word)?.pop());
    let Some(arguments) = Option::<Vec<_>>::from_iter(unquoted) else {
        return false;
    };
    // A long option may be abbreviated.
    let mut names =
        (arguments.iter()).map(|argument| argument.split('=').next().unwrap_or_default());
    let has_unknown_effect = names.any(|name| {
        let mut options = UNKNOWN_EFFECT_OPTIONS.iter();
        name.len() > 2
            && options.any(|(program, option)| *program == words[0] && option.starts_with(name))
    });
    !has_unknown_effect
        && match words[0] {
            "git" => is_plain_git_command(&arguments),
            "sed" => is_plain_sed_command(&arguments),
            _ => true,
        }
}

fn is_plain_git_command(arguments: &[String]) -> bool {
    match arguments {
        [option, _, rest @ ..] if option == "-C" => is_plain_git_command(rest),
        [option, rest @ ..] if option == "--no-pager" => is_plain_git_command(rest),
        [command, rest @ ..] => {
            let is_exec = |word: &String| {
                word.starts_with('-') && !word.starts_with("--") && word.contains('x')
            };
            PLAIN_GIT_COMMANDS.split(' ').any(|plain| plain == command)
                && !(command == "rebase" && rest.iter().any(is_exec))
        }
        [] => true,
    }
}

impl Script<'_> {
    fn runs_only(&self, lists: &[&[&str]]) -> bool {
        (self.commands.iter()).all(|words| {
            lists.iter().any(|list| list.contains(&words[0])) && has_plain_arguments(words)
        })
    }
}

/// Lists the names of the programs and of the redirected files of `command`, as far as they are known.
pub fn list_command_names(command: &str) -> Vec<&str> {
    let Script { commands, targets } = parse_script(command).unwrap_or_default();
    let programs = commands.into_iter().map(|words| words[0]);
    programs
        .filter(|word| !word.contains('='))
        .chain(targets)
        .collect()
}

/// Returns whether `command` cannot write a file.
pub fn is_read_only(command: &str) -> bool {
    parse_script(command)
        .is_some_and(|script| script.targets.is_empty() && script.runs_only(&[&READING_PROGRAMS]))
}

/// Returns whether `command` cannot write part of its text to a file and then remove that file.
pub fn leaves_written_files(command: &str) -> bool {
    parse_script(command).is_some_and(|script| {
        script.runs_only(&[&READING_PROGRAMS, &NEUTRAL_PROGRAMS, &WRITING_PROGRAMS])
            || (script.targets.is_empty()
                && script.runs_only(&[&READING_PROGRAMS, &NEUTRAL_PROGRAMS, &REMOVING_PROGRAMS]))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_understood_commands_have_known_effects() {
        for (command, expected) in [
            (
                "sleep 1; grep 'a > b; make' c 2>&1 >/dev/null",
                (true, true),
            ),
            ("ls \\\n  src # it's; make\npwd", (true, true)),
            ("echo a>>b && sed -i s/a/b/ c", (false, true)),
            ("cat > a <<'END'\nrm $(b)\nEND\nls", (false, true)),
            ("git mv a b && rm -r c", (false, true)),
            ("cat > a <<END\n$(rm a)\nEND", (false, false)),
            ("cat <<END\ntext\nEND\nmake", (false, false)),
            ("cat <<END\n END\n\tEND\nEND \nmake\nEND", (true, true)),
            ("cat <<-END\n\tEND\nmake", (false, false)),
            ("git config -f a b.c d; rm a", (false, false)),
            (
                "git log --format=a --output=b; git clean -fX",
                (false, false),
            ),
            ("git commit -m 'Move the config'; rm config", (false, true)),
            ("echo a > b; rm b", (false, false)),
            ("echo a | tee b; git clean -fX", (false, false)),
            ("echo a | sort -o b; rm b", (false, false)),
            ("git -C a status; git rebase main; rm a", (false, true)),
            ("git sign word", (false, false)),
            ("git -c alias.a=b status", (false, false)),
            ("git rebase -x 'sh sign.sh word' main", (false, false)),
            ("git rebase --exe=a main", (false, false)),
            ("rg --pre ./sign.sh word", (false, false)),
            ("sed '1e sh sign.sh word' a", (false, false)),
            ("ls(echo)", (false, false)),
            ("echo \"$(make)\"", (false, false)),
            ("cat <(make)", (false, false)),
            ("A=1 ls", (false, false)),
            ("echo 'open", (false, false)),
            ("sh sign.sh word", (false, false)),
        ] {
            let effects = (is_read_only(command), leaves_written_files(command));
            assert_eq!(effects, expected, "{command}");
        }
    }
}
