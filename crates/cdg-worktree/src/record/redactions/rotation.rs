//! Recognizes a value whose credential was replaced, and whose other parts are public.
//!
//! A new key behind the old label and a new host behind the old password are the same edit. Only
//! the text tells them apart, and in doubt the kept part counts as the secret.

const MAX_WORD_LENGTH: usize = 12;
const MAX_VERSION_DIGIT_COUNT: usize = 2;
const MIN_KEY_LENGTH: usize = 16;
const LABEL_SEPARATORS: [char; 3] = ['-', '_', '.'];

/// Returns whether `text` has only numbers, and words of one case such as `live` or `api03`.
fn has_only_plain_words(text: &str) -> bool {
    text.split(|character: char| !character.is_alphanumeric())
        .all(|word| {
            let letters = word.trim_end_matches(|character: char| character.is_ascii_digit());
            letters.is_empty()
                || (word.len() <= MAX_WORD_LENGTH.min(letters.len() + MAX_VERSION_DIGIT_COUNT)
                    && (letters.bytes().all(|byte| byte.is_ascii_lowercase())
                        || letters.bytes().all(|byte| byte.is_ascii_uppercase())))
        })
}

/// Returns whether `prefix` and `suffix` surround the password of a URL that has no other credential.
fn is_url_template(prefix: &str, suffix: &str) -> bool {
    let user = (prefix.split_once("://")).and_then(|(_, user)| user.strip_suffix(':'));
    let (Some(user), Some(location)) = (user, suffix.strip_prefix('@')) else {
        return false;
    };
    let is_in_host =
        |character: char| character.is_ascii_alphanumeric() || ".-:".contains(character);
    !user.contains([':', '@', '/'])
        && !location.contains('@')
        && !(prefix.chars().chain(suffix.chars())).any(char::is_whitespace)
        && has_only_plain_words(prefix)
        && has_only_plain_words(location.trim_start_matches(is_in_host))
}

/// Returns whether `label` names a kind of key, and a random key starts `text`.
fn is_labelled_key(label: &str, text: &[char]) -> bool {
    let is_in_key = |character: &char| {
        character.is_ascii_alphanumeric() || LABEL_SEPARATORS.contains(character)
    };
    let key = String::from_iter(text.iter().copied().take_while(is_in_key));
    label.starts_with(char::is_alphabetic)
        && label.ends_with(LABEL_SEPARATORS)
        && label.chars().all(|character| is_in_key(&character))
        && has_only_plain_words(label)
        && key.len() >= MIN_KEY_LENGTH
        && !has_only_plain_words(&key)
}

/// Returns whether the sorted `kept_ranges` of `text` are the public parts of an old value, whose
/// other `deleted_count` characters a new credential has replaced.
pub(super) fn is_credential_rotated(
    text: &[char],
    kept_ranges: &[std::ops::Range<usize>],
    deleted_count: usize,
) -> bool {
    let Some((first, others)) = kept_ranges.split_first() else {
        return false;
    };
    let prefix = String::from_iter(&text[first.clone()]);
    // The two credentials may share punctuation.
    let mut indexes = others.iter().cloned().flatten();
    match indexes.find(|&index| text[index].is_alphanumeric()) {
        Some(index) => {
            let suffix = String::from_iter(&text[index - 1..others[others.len() - 1].end]);
            is_url_template(&prefix, &suffix)
        }
        None => deleted_count >= MIN_KEY_LENGTH && is_labelled_key(&prefix, &text[first.end..]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_label_or_the_url_around_a_new_credential_is_public() {
        // Brackets mark the kept text.
        for (marked_line, expected) in [
            ("KEY = '[xx-live-api03-]Hn3cV8yD[-]u5Ge1JaF'", true),
            ("[xoxb-1234567890-]Hn3cV8yDu5Ge1JaF", true),
            (
                "[postgres://app:]${PASSWORD}[@db.c9akciq32.example:5432/shop]",
                true,
            ),
            ("[postgres://app:sunshine@]db7f3a9c2e1b4d9x8k", false),
            ("[postgres://app:sunshine-]2027[@db]", false),
            ("[postgres://app:]new[-sunshine@db]", false),
            ("[postgres://]reader[:sunshine@db]", false),
            ("[https://Qm7xT2pLw9Rk4ZsB:]new[@example.com]", false),
            (
                "[https://app:]new[@example.com/?key=Qm7xT2pLw9Rk4ZsB]",
                false,
            ),
            ("[redis://app:]new[@one,redis://app:sunshine@two]", false),
            ("[Qm7xT2pLw9Rk4ZsB.]Hn3cV8yDu5Ge1JaF", false),
            ("[xx-live-]Hn3cV8yDu5Ge1JaF[-Qm7xT2pLw9Rk4ZsB]", false),
            ("[correct-horse-battery-]staple-and-another-word", false),
            ("[mysql -psunshine -h db-]Hn3cV8yDu5Ge1JaF", false),
        ] {
            let (mut line, mut ranges) = (Vec::new(), Vec::new());
            for (index, part) in marked_line.split(['[', ']']).enumerate() {
                ranges.extend((index % 2 == 1).then_some(line.len()..line.len() + part.len()));
                line.extend(part.chars());
            }
            assert_eq!(
                is_credential_rotated(&line, &ranges, MIN_KEY_LENGTH),
                expected,
                "{marked_line}"
            );
        }
    }
}
