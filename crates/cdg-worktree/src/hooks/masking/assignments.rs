//! Finds values that are assigned to the name of a secret, in any common syntax: environment
//! variables, YAML, JSON, XML, source code, connection strings and command-line options.

use std::ops::Range;
use std::sync::LazyLock;

use regex::bytes::Regex;

use super::{compile_pattern, find_literals};

/// Every name of a secret contains one of these.
const NAME_LITERALS: [&str; 7] = [
    "pass",
    "pwd",
    "secret",
    "token",
    "key",
    "auth",
    "credential",
];
/// Endings of a lowercase name without separators.
const SECRET_ENDINGS: &str = "password passwd passphrase storepass keypass requirepass dbpass secret \
    apikey accesskey secretkey privatekey encryptionkey signingkey masterkey accountkey appkey \
    licensekey authkey subscriptionkey secretkeybase accesstoken authtoken apitoken refreshtoken \
    sessiontoken bottoken bearertoken privatetoken";
/// Last words that also have other meanings in source code.
const AMBIGUOUS_WORDS: &str = "token pass pwd auth credential credentials";
/// Last words of an uppercase name that describes a secret instead of holding it.
const DESCRIPTIVE_WORDS: &str = "file path dir url uri name id length len size count type ttl \
    timeout limit regex pattern field header prefix enabled required bytes ms seconds";
const KEYWORD_VALUES: &str = "none null nil undefined true false string str &str bytes bool int \
    any text await new self | > |- >-";
const QUOTES: [char; 2] = ['"', '\''];
const RECEIVER_NAMES: &str =
    "self this args config settings options os process env request req var";

#[derive(Clone, Copy, PartialEq)]
enum NameKind {
    /// An uppercase name. Its unquoted value may hold any punctuation.
    Variable,
    Secret,
    /// The value is a secret only if it does not look like an identifier.
    Ambiguous,
}

/// Returns byte ranges of `text`. `lowercase` is its ASCII lowercase form.
pub fn find_secret_values(text: &str, lowercase: &str) -> Vec<Range<usize>> {
    let is_name_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_-".contains(byte);
    let bytes = text.as_bytes();
    let mut ranges = Vec::new();
    let offsets = find_literals(lowercase, &NAME_LITERALS);
    for literal in NAME_LITERALS {
        let mut end = 0;
        for &offset in offsets
            .iter()
            .filter(|&&offset| lowercase[offset..].starts_with(literal))
        {
            if offset >= end {
                let start = offset
                    - bytes[..offset]
                        .iter()
                        .rev()
                        .take_while(is_name_byte)
                        .count();
                end = offset + bytes[offset..].iter().take_while(is_name_byte).count();
                if let Some(range) = find_value(text, start..end) {
                    end = range.end;
                    ranges.push(range);
                }
            }
        }
    }
    ranges
}

fn contains_word(list: &str, word: &str) -> bool {
    list.split(' ').any(|item| item.eq_ignore_ascii_case(word))
}

fn classify_name(name: &str) -> Option<NameKind> {
    let name = name.trim_end_matches(|character: char| !character.is_ascii_alphabetic());
    let is_uppercase = !name.contains(|character: char| character.is_ascii_lowercase());
    let mut last_word = name.rsplit(['_', '-']).next()?;
    if !is_uppercase {
        last_word = &last_word[last_word.rfind(char::is_uppercase).unwrap_or(0)..];
    }
    let joined = name.to_ascii_lowercase().replace(['_', '-'], "");
    let is_secret = SECRET_ENDINGS
        .split(' ')
        .any(|ending| joined.ends_with(ending));
    let is_ambiguous = contains_word(AMBIGUOUS_WORDS, last_word);
    if is_uppercase {
        let is_qualified = ["PASSWORD_", "SECRET_", "TOKEN_", "API_KEY_"]
            .iter()
            .any(|word| name.contains(word) && !contains_word(DESCRIPTIVE_WORDS, last_word));
        let is_common_word = matches!(name, "PWD" | "PASS");
        return ((is_secret || is_ambiguous || is_qualified || name.ends_with("_KEY"))
            && !is_common_word)
            .then_some(match is_secret || is_ambiguous || is_qualified {
                true => NameKind::Variable,
                false => NameKind::Ambiguous,
            });
    }
    if is_secret || (is_ambiguous && (name.starts_with("--") || name == "Pwd")) {
        return Some(NameKind::Secret);
    }
    is_ambiguous.then_some(NameKind::Ambiguous)
}

fn find_value(text: &str, name_range: Range<usize>) -> Option<Range<usize>> {
    static SEPARATOR: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(concat!(
            r#"^(?:[\\"']*,?\s+[\\"']*value[\\"']*[:=]|: *[&\w'\[\]<> ]{1,24} = "#,
            r"|(?:\[\w*\]| +(?:string|\[\]byte)) *=+",
            r#"|[\\"'\]]*[ \t]*(?::=|=>|\?=|=+|:+))[ \t]*"#,
        ))
    });
    let (before, name) = (&text[..name_range.start], &text[name_range.clone()]);
    let kind = classify_name(name)?;
    let rest = &text[name_range.end..];
    let is_argument = name.starts_with('-')
        || ["ENV ", "set ", "setenv "]
            .iter()
            .any(|command| before.ends_with(command) && name.contains('_'));
    let before_namespace = (before.strip_suffix(':')).map_or(before, |before| {
        before.trim_end_matches(is_identifier_character)
    });
    let separator = if before_namespace.ends_with('<')
        && rest.starts_with(['>', ' '])
        && !SEPARATOR.is_match(rest.as_bytes())
    {
        let length = rest.find(['<', '\n'])?;
        let start = rest[..length].find('>')? + 1;
        let is_element = rest[length..].starts_with("</") && length > start;
        return is_element.then(|| name_range.end + start..name_range.end + length);
    } else if let Some(length) = measure_argument_separator(before, rest, kind) {
        &rest[..length]
    } else if let Some(found) = SEPARATOR.find(rest.as_bytes()) {
        &rest[..found.end()]
    } else if is_argument && rest.starts_with(' ') {
        &rest[..rest.len() - rest.trim_start_matches(' ').len()]
    } else {
        return None;
    };
    if separator.contains("==") || separator.contains("::") {
        return None;
    }
    let rest = &rest[separator.len()..];
    let range =
        match find_quoted_value(rest).or_else(|| find_continued_value(before, separator, rest)) {
            Some(range) => {
                let value = &rest[range.clone()];
                let is_plausible = kind != NameKind::Ambiguous || resembles_token(value);
                (is_plausible && !is_reference(value)).then_some(range)?
            }
            None if is_argument && rest.starts_with('-') => return None,
            None => 0..measure_unquoted_value(rest, name, separator, kind)?,
        };
    let start = name_range.end + separator.len();
    (!range.is_empty()).then(|| start + range.start..start + range.end)
}

/// In a call such as `define('NAME', 'value')`, returns the length of the text between the name and
/// the value's literal. `before` and `rest` surround the name.
fn measure_argument_separator(before: &str, rest: &str, kind: NameKind) -> Option<usize> {
    let callee = before.strip_suffix(QUOTES)?.trim_end().strip_suffix('(')?;
    let function =
        callee[callee.trim_end_matches(is_identifier_character).len()..].to_ascii_lowercase();
    let value = rest.strip_prefix(QUOTES)?.strip_prefix(',')?.trim_start();
    let is_setter = ["define", "set", "put", "add"]
        .iter()
        .any(|prefix| function.starts_with(prefix));
    let is_assignment = is_setter || (kind == NameKind::Variable && !function.is_empty());
    (is_assignment && value.starts_with(QUOTES)).then_some(rest.len() - value.len())
}

/// Returns a value that starts on the second line of `text`: a string literal, or a YAML block scalar.
/// `before` precedes the name.
fn find_continued_value(before: &str, separator: &str, text: &str) -> Option<Range<usize>> {
    let body = text
        .trim_start_matches(['|', '>', '+', '-', '(', '\\', ' ', '\r'])
        .strip_prefix('\n')?;
    let start = text.len() - body.trim_start().len();
    if text.starts_with(['|', '>']) {
        let measure_indent = |line: &str| line.len() - line.trim_start_matches(' ').len();
        let name_indent = measure_indent(before.rsplit('\n').next()?);
        let lines = (body.split_inclusive('\n'))
            .take_while(|line| line.trim().is_empty() || measure_indent(line) > name_indent);
        let block = body[..lines.map(str::len).sum()].trim();
        return Some(start..start + block.len());
    }
    let range = find_quoted_value(&text[start..])?;
    // After a colon, the literal may be a docstring or the key of a nested mapping.
    let is_key = text[start + range.end..]
        .trim_start_matches(QUOTES)
        .starts_with(':');
    let is_value = separator.contains('=') || (range.start == 1 && !is_key);
    is_value.then(|| start + range.start..start + range.end)
}

/// Returns the content of the string literal that starts `text`. Its quotes may be escaped.
fn find_quoted_value(text: &str) -> Option<Range<usize>> {
    let prefix = text
        .bytes()
        .take(2)
        .take_while(|byte| b"bBrRfFuULN8@$#".contains(byte));
    let literal = &text[prefix.count()..];
    for quote in ["\"\"\"", "'''"] {
        if let Some(content) = literal.strip_prefix(quote) {
            let start = text.len() - content.len();
            return Some(start..start + content.find(quote).unwrap_or(content.len()));
        }
    }
    let content = literal.trim_start_matches('\\');
    let content = content.strip_prefix(['"', '\'', '`'])?;
    let quote = &literal[..literal.len() - content.len()];
    let is_end = |(offset, character): &(usize, char)| {
        *character == '\n'
            || (content[*offset..].starts_with(quote) && !content[..*offset].ends_with('\\'))
    };
    let length = content.char_indices().find(is_end);
    let start = text.len() - content.len();
    Some(start..start + length.map_or(content.len(), |(offset, _)| offset))
}

/// Returns the length of the value that starts `text`, unless it is a type or an expression.
fn measure_unquoted_value(
    text: &str,
    name: &str,
    separator: &str,
    kind: NameKind,
) -> Option<usize> {
    /// Bounds the time for each name in a long line without delimiters.
    const MAX_VALUE_BYTES: usize = 8192;
    let text = &text[..text.floor_char_boundary(MAX_VALUE_BYTES)];
    let is_end = |(offset, character): &(usize, char)| {
        // In a query or a connection string, a delimiter precedes the next `name=`.
        let precedes_field = || {
            let rest = text[offset + 1..].trim_start_matches(is_identifier_character);
            rest.starts_with('=')
                || text[offset + 1..]
                    .chars()
                    .next()
                    .is_none_or(|next| next.is_whitespace() || "&;\"'`\\)]}".contains(next))
        };
        character.is_ascii_whitespace()
            || "\"'`\\".contains(*character)
            || (";&,".contains(*character) && precedes_field())
    };
    let length = text.char_indices().find(is_end);
    let value = &text[..length.map_or(text.len(), |(offset, _)| offset)];
    let operators = value.trim_start_matches(|character: char| {
        character.is_ascii_alphabetic() || "_.:&".contains(character)
    });
    let identifier = &value[..value.len() - operators.len()];
    let is_whole = operators
        .chars()
        .all(|character| ")]}:".contains(character));
    let is_same_name = kind != NameKind::Variable && identifier == name;
    let receiver = identifier.split_once('.');
    // In `NAME=a(b`, the bracket is part of a password.
    let is_literal = kind == NameKind::Variable
        && separator == "="
        && !value.ends_with(['(', '[', '{', ')', ']', '}', '>', '='])
        && !text[value.len()..].starts_with(',')
        && !identifier.is_empty();
    let is_code = (operators.starts_with(['(', '[', '<', '{']) && !is_literal)
        || (is_whole && (is_same_name || contains_word(KEYWORD_VALUES, identifier)))
        || receiver.is_some_and(|(receiver, _)| contains_word(RECEIVER_NAMES, receiver));
    let is_plausible = kind != NameKind::Ambiguous || resembles_token(value);
    (is_plausible && !is_code && !is_reference(value)).then_some(value.len())
}

fn is_identifier_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn resembles_token(value: &str) -> bool {
    let has_digit = value.contains(|character: char| character.is_ascii_digit());
    (has_digit && value.len() >= 6) || (value.len() >= 16 && !value.contains(['_', '.', ' ']))
}

/// Returns whether `value` is a variable or a template's placeholder.
fn is_reference(value: &str) -> bool {
    let is_variable = value.strip_prefix('$').is_some_and(|name| {
        let is_one_case = !name.contains(char::is_lowercase) || !name.contains(char::is_uppercase);
        is_one_case && name.chars().all(is_identifier_character)
    });
    let prefixes = ["${", "$(", "{{"];
    is_variable || prefixes.iter().any(|prefix| value.starts_with(prefix))
}
