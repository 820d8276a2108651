//! The patch format of the `apply_patch` tool.

use super::event::{PatchAction, PatchSection, StatedEdit};

const MOVE_HEADER: &str = "Move to";

/// Returns the action and the path of a line that starts a section of a patch, or renames its file.
fn parse_header(line: &str) -> Option<(Option<PatchAction>, &str)> {
    let (name, path) = line.trim().strip_prefix("*** ")?.split_once(':')?;
    let action = match name {
        "Add File" => Some(PatchAction::Add),
        "Update File" => Some(PatchAction::Update),
        "Delete File" => Some(PatchAction::Delete),
        MOVE_HEADER => None,
        _ => return None,
    };
    Some((action, path.trim()))
}

/// Lists the paths in the headers of `patch`.
pub fn list_patch_paths(patch: &str) -> impl Iterator<Item = &str> {
    patch.lines().filter_map(parse_header).map(|(_, path)| path)
}

/// Returns one edit for each file of `patch`.
pub fn parse_patch(patch: &str) -> Vec<StatedEdit> {
    let mut edits: Vec<StatedEdit> = Vec::new();
    for line in patch.split_inclusive('\n') {
        match (parse_header(line), edits.last_mut()) {
            (Some((Some(action), path)), _) => edits.push(StatedEdit {
                path: path.to_owned(),
                // The line break says that the first line is whole.
                old_text: (action == PatchAction::Update).then(|| "\n".to_owned()),
                new_text: "\n".to_owned(),
                patch: Some(PatchSection {
                    action,
                    old_path: None,
                    body: String::new(),
                }),
            }),
            (Some((None, path)), Some(edit)) => {
                let old_path = std::mem::replace(&mut edit.path, path.to_owned());
                if let Some(section) = &mut edit.patch {
                    section.old_path = Some(old_path);
                }
            }
            (None, Some(edit)) => {
                edit.new_text.extend(line.strip_prefix('+'));
                if let (Some(old_text), Some(section)) = (&mut edit.old_text, &mut edit.patch) {
                    old_text.extend(line.strip_prefix('-'));
                    section.body.push_str(line);
                }
            }
            (_, None) => {}
        }
    }
    edits
}

/// The lines of a section from one `@@` line to the next.
#[derive(Default)]
struct Chunk<'a> {
    /// A line that precedes the chunk in the file.
    anchor: Option<&'a str>,
    /// Each line without its marker, which is `+`, `-` or a space.
    lines: Vec<(char, &'a str)>,
    is_at_end: bool,
}

fn parse_chunks(body: &str) -> Vec<Chunk<'_>> {
    let mut chunks = vec![Chunk::default()];
    for line in body.lines() {
        let chunk = chunks.last_mut().expect("the list starts with one chunk");
        match line.chars().next() {
            Some(marker @ ('+' | '-' | ' ')) => chunk.lines.push((marker, &line[1..])),
            None => chunk.lines.push((' ', "")),
            Some('@') => chunks.push(Chunk {
                anchor: line.strip_prefix("@@ "),
                ..Chunk::default()
            }),
            Some(_) => chunk.is_at_end |= line.trim() == "*** End of File",
        }
    }
    chunks
}

/// Returns the first index from `start` at which `lines` has `pattern`. As in the tool, whitespace at
/// the ends of lines is ignored only if no exact match exists.
fn find_lines(lines: &[&str], pattern: &[&str], start: usize) -> Option<usize> {
    let remove_line_ending: fn(&str) -> &str = |line| line.trim_end_matches(['\r', '\n']);
    [remove_line_ending, str::trim_end, str::trim]
        .into_iter()
        .find_map(|trim| {
            let is_equal = |(line, other): (&&str, &&str)| trim(line) == trim(other);
            let mut windows = lines.get(start..)?.windows(pattern.len());
            windows.position(|window| window.iter().zip(pattern).all(is_equal))
        })
        .map(|index| start + index)
}

/// Returns `text` after the `Update File` section `body`, or `None` if a chunk does not match.
pub fn apply_patch_section(body: &str, text: &str) -> Option<String> {
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    let (mut output, mut appended) = (Vec::new(), Vec::new());
    let (mut copied_count, mut search_start) = (0, 0);
    for chunk in parse_chunks(body) {
        if let Some(anchor) = chunk.anchor {
            search_start = find_lines(&lines, &[anchor], search_start)? + 1;
        }
        let old_lines = chunk.lines.iter().filter(|(marker, _)| *marker != '+');
        let pattern = Vec::from_iter(old_lines.map(|(_, line)| *line));
        if pattern.is_empty() {
            appended.extend(chunk.lines.iter().map(|(_, line)| *line));
            continue;
        }
        if chunk.is_at_end {
            search_start = search_start.max(lines.len().saturating_sub(pattern.len()));
        }
        let start = find_lines(&lines, &pattern, search_start)?;
        output.extend(&lines[copied_count..start]);
        copied_count = start;
        for (marker, line) in chunk.lines {
            match marker {
                '+' => output.push(line),
                ' ' => output.push(lines[copied_count]),
                _ => {}
            }
            copied_count += usize::from(marker != '+');
        }
        search_start = copied_count;
    }
    let all_lines = output.iter().chain(&lines[copied_count..]).chain(&appended);
    Some(String::from_iter(all_lines.flat_map(|line| {
        [line.strip_suffix('\n').unwrap_or(line), "\n"]
    })))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_lines_of_each_file_in_a_patch() {
        let patch = "*** Begin Patch\n*** Add File: a\n+one\n*** Update File: b\n*** Move to: c\n\
                     @@\n context\n-two\n+three\n*** End Patch";
        assert_eq!(Vec::from_iter(list_patch_paths(patch)), ["a", "b", "c"]);
        let [added, moved] = &parse_patch(patch)[..] else {
            panic!("expected two edits");
        };
        assert_eq!((&*added.path, &added.old_text), ("a", &None));
        assert_eq!(added.new_text, "\none\n");
        assert_eq!(moved.path, "c");
        assert_eq!(moved.old_text.as_deref(), Some("\ntwo\n"));
        assert_eq!(moved.new_text, "\nthree\n");
        let section = moved.patch.as_ref().unwrap();
        assert_eq!(section.old_path.as_deref(), Some("b"));
        assert_eq!(
            apply_patch_section(&section.body, "two\ncontext\ntwo\n").unwrap(),
            "two\ncontext\nthree\n"
        );
    }

    #[test]
    fn a_chunk_applies_where_the_tool_applies_it() {
        let text = "a\nx\nb\n  x \nx";
        for (body, expected) in [
            ("@@\n-x\n+y\n", Some("a\ny\nb\n  x \nx\n")),
            ("@@ b\n-x\n+y\n", Some("a\nx\nb\n  x \ny\n")),
            ("@@\n b\n-x\n+y\n", Some("a\nx\nb\ny\nx\n")),
            ("@@\n-x\n*** End of File\n", Some("a\nx\nb\n  x \n")),
            ("@@\n+z\n@@\n-a\n", Some("x\nb\n  x \nx\nz\n")),
            ("@@\n-b\n@@\n-a\n", None),
            ("@@ absent\n-x\n", None),
        ] {
            let patched = apply_patch_section(body, text);
            assert_eq!(patched.as_deref(), expected, "{body}");
        }
    }
}
