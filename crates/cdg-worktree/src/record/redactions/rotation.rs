//! Recognizes a value whose credential was replaced, and whose other parts are public.
//!
//! A new key behind the old label and a new host behind the old password are the same edit. Only
//! the text tells them apart, and in doubt the kept part counts as the secret.

use crate::hooks::masking::mask_credentials;

const MAX_WORD_LENGTH: usize = 12;
const MAX_VERSION_DIGIT_COUNT: usize = 2;
const MAX_NUMBER_LENGTH: usize = 5;
const MIN_KEY_LENGTH: usize = 16;
const LABEL_SEPARATORS: [char; 3] = ['-', '_', '.'];
/// Words without one of these may be a passphrase.
const LABEL_WORDS: [&str; 10] = [
    "api", "key", "live", "pat", "pk", "prod", "rk", "sk", "test", "token",
];
/// The value of a parameter whose name has such an end is private, even if it is a plain word.
const PRIVATE_NAME_SUFFIXES: [&str; 12] = [
    "auth", "code", "key", "pass", "phrase", "pin", "pw", "secret", "sig", "token", "wd", "word",
];
const SAMPLE_CREDENTIAL: &str = "Zq83hTbW01xvKp7Lm2Yd";

fn is_plain_word(word: &str) -> bool {
    let letters = word.trim_end_matches(|character: char| character.is_ascii_digit());
    if letters.is_empty() {
        return word.len() <= MAX_NUMBER_LENGTH;
    }
    let is_uppercase = letters.bytes().all(|byte| byte.is_ascii_uppercase());
    let mut parts =
        (letters.as_bytes()).chunk_by(|_, next| is_uppercase || next.is_ascii_lowercase());
    word.len() <= letters.len() + MAX_VERSION_DIGIT_COUNT
        && letters.bytes().all(|byte| byte.is_ascii_alphabetic())
        && parts.all(|part| (letters.len().min(2)..=MAX_WORD_LENGTH).contains(&part.len()))
}

/// Returns whether `text` has only short numbers, and words such as `api03` or `retryWrites`.
fn has_only_plain_words(text: &str) -> bool {
    (text.split(|character: char| !character.is_alphanumeric())).all(is_plain_word)
}

fn has_private_parameter(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    text.match_indices('=').any(|(index, _)| {
        (PRIVATE_NAME_SUFFIXES.iter()).any(|suffix| text[..index].trim_end().ends_with(suffix))
            && text[index..].contains(char::is_alphanumeric)
    })
}

/// Returns whether `prefix` and `suffix` surround a credential, as in a URL, and hold no other.
fn is_credential_template(prefix: &str, suffix: &str) -> bool {
    let is_in_host =
        |character: char| character.is_ascii_alphanumeric() || ".-:".contains(character);
    let after_host =
        (suffix.strip_prefix('@')).map_or(suffix, |host| host.trim_start_matches(is_in_host));
    let sample = [prefix, SAMPLE_CREDENTIAL, suffix].concat();
    let masked = mask_credentials(&sample);
    !masked.contains(SAMPLE_CREDENTIAL)
        && masked.starts_with(prefix)
        && masked.ends_with(suffix)
        && (suffix.is_empty() || suffix.starts_with(['@', ';', '&', '"', '\'']))
        && !sample.contains('\n')
        && [prefix, after_host]
            .iter()
            .all(|text| has_only_plain_words(text) && !has_private_parameter(text))
}

/// Returns whether `label` names a kind of key, and a random key starts `text`.
fn is_labelled_key(label: &str, text: &[char]) -> bool {
    let is_in_key = |character: &char| {
        character.is_ascii_alphanumeric() || LABEL_SEPARATORS.contains(character)
    };
    let key = String::from_iter(text.iter().copied().take_while(is_in_key));
    (label.to_ascii_lowercase().split(LABEL_SEPARATORS)).any(|word| LABEL_WORDS.contains(&word))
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
    match (others.iter()).find(|&range| {
        text[range.clone()]
            .iter()
            .any(|character| character.is_alphanumeric())
    }) {
        Some(range) => {
            let suffix = String::from_iter(&text[range.start..others[others.len() - 1].end]);
            is_credential_template(&prefix, &suffix)
        }
        None => {
            is_credential_template(&prefix, "")
                || (deleted_count >= MIN_KEY_LENGTH && is_labelled_key(&prefix, &text[first.end..]))
        }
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
            (
                "[mongodb+srv://shopAdmin:]new[@db/shop?retryWrites=true]",
                true,
            ),
            ("[Server=db.example.com;User Id=app;Password=]new[;]", true),
            ("[Password=sunshine;Server=]Hn3cV8yDu5Ge1JaF", false),
            ("[password=]wrong[ horse battery]", false),
            ("[correct-horse-battery-staple-]Hn3cV8yDu5Ge1JaF", false),
            ("[https://app:]new[@example.com/839201748392017465]", false),
            ("[https://app:]new[@example.com/?key=sunshine42]", false),
            ("[postgres://app:]new[@db/?sslpassword=sunshine42]", false),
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
