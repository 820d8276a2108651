//! Recognizes a value whose credential was replaced, and whose other parts are public.
//!
//! A new key behind the old label and a new host behind the old password are the same edit. Only
//! the text tells them apart, so a kept word counts as secret unless its syntax gives it a public role.

use std::sync::LazyLock;

use regex::{Captures, Regex};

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
/// The names of environments and regions, which a label may have too.
const DEPLOYMENT_WORDS: [&str; 13] = [
    "ap",
    "central",
    "dev",
    "development",
    "east",
    "eu",
    "north",
    "production",
    "sandbox",
    "south",
    "staging",
    "us",
    "west",
];
/// From this total length, several other words in a label may be a passphrase too.
const MIN_PASSPHRASE_LENGTH: usize = 8;
/// The value of a parameter whose name has such an end is private, even if it is a plain word.
const PRIVATE_NAME_SUFFIXES: [&str; 13] = [
    "auth", "code", "key", "pass", "phrase", "pin", "pw", "salt", "secret", "sig", "token", "wd",
    "word",
];
/// Marks the position of the credential, or of a public part.
const MARKER: &str = "\0";
const SAMPLE_CREDENTIAL: &str = "Zq83hTbW01xvKp7Lm2Yd";

static URL: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r"(?<scheme>(?:jdbc:)?[a-z][a-z0-9+]*)://(?:(?<user>[\w.${}-]*):\x00@)?",
        r"(?<hosts>(?:,?[\w.${}-]+(?::(?:\d{1,5}\b|\$[\w{}]+))?)*)(?<path>/[\w./${}-]*)?",
    ))
});
/// `name=value`. Both can have spaces in a list that semicolons separate.
static PARAMETER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r#"\w[\w.-]*(?: \w+)*=[[:print:]--[;&?="']]+(?:[;"']|$)"#,
        r#"|[\w.-]+=[[:graph:]--[;&?"']]*"#,
    ))
});
/// A parameter that is public even if its value has no plain words, or its name has a private suffix.
static KNOWN_PARAMETER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r"^(?:(?:host|hostname|server|data source|address)=(?:tcp:)?[\w.-]+(?:[:,]\d{1,5})?",
        r"|\w*(?:charset|encoding|collation)=[\w-]+",
        r"|\w*(?:timeout|timeoutms|size|limit)=\d{1,10}(?:ms|s)?",
        r#"|[\w. -]+=(?:true|false|yes|no|on|off))[;"']?$"#,
    ))
});
/// A parameter that holds a user together with a password.
static LOGIN_PARAMETER: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"[:/][[:graph:]]*@|^(?:user|uid|login)[\w ]*=[\w.-]*[:/]"));
static HOST_OR_USER_OPTION: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r" (?:-[hu] *|--(?:host|user|username)[ =])([\w.-]+)"));
static CREDENTIAL_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r#"([\w.-]+)["']? *[:=] *["']?\x00"#));
/// The punctuation and the keywords around names, URLs and parameters.
static SYNTAX: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(concat!(
        r#"^(?:[\x00 ;&?,"'=:{}-]|-(?:[a-z]|-password)\b|\b(?:export|set|env|const|let|var|authorization|basic"#,
        r"|bearer|token|curl|mysql)\b)*$",
    ))
});
/// The numbers of a Slack token identify its workspace and its user.
static SLACK_LABEL: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^xox[bp]-(?:\d+-)+$"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("(?i-u){pattern}")).expect("the pattern is valid")
}

fn is_plain_word(word: &str) -> bool {
    let letters = word.trim_end_matches(|character: char| character.is_ascii_digit());
    if letters.is_empty() {
        let is_date = word.len() == "YYYYMMDD".len() && word.starts_with("20");
        return word.len() <= MAX_NUMBER_LENGTH || is_date;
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

fn is_public_url(url: &Captures) -> bool {
    let is_plain = |name| (url.name(name)).is_none_or(|part| has_only_plain_words(part.as_str()));
    // Without a login, a random host of a web address may be what grants the access.
    let is_host_public = url.name("user").is_some() || url["scheme"].starts_with("jdbc:");
    ["scheme", "user", "path"].into_iter().all(is_plain) && (is_host_public || is_plain("hosts"))
}

fn has_private_parameter(text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    text.match_indices('=').any(|(index, _)| {
        (PRIVATE_NAME_SUFFIXES.iter()).any(|suffix| text[..index].trim_end().ends_with(suffix))
            && text[index..].contains(char::is_alphanumeric)
    })
}

fn is_public_parameter(parameter: &str) -> bool {
    let name = parameter.split('=').next().unwrap_or_default();
    (has_only_plain_words(name) && KNOWN_PARAMETER.is_match(parameter))
        || (has_only_plain_words(parameter)
            && !has_private_parameter(parameter)
            && !LOGIN_PARAMETER.is_match(parameter))
}

/// Returns whether each word of `template`, which has `MARKER` for its credential, has a public role.
fn has_only_public_parts(template: &str) -> bool {
    let mark_matches = |text: &str, regex: &Regex, is_public: fn(&Captures) -> bool| {
        let mark_match =
            |found: &Captures| if is_public(found) { MARKER } else { &found[0] }.to_owned();
        regex.replace_all(text, mark_match).into_owned()
    };
    let text = mark_matches(template, &URL, is_public_url);
    let text = mark_matches(&text, &CREDENTIAL_NAME, |found| {
        has_only_plain_words(&found[1])
    });
    let text = mark_matches(&text, &HOST_OR_USER_OPTION, |found| {
        has_only_plain_words(&found[1])
    });
    SYNTAX.is_match(&mark_matches(&text, &PARAMETER, |found| {
        is_public_parameter(&found[0])
    }))
}

/// Returns whether `prefix` and `suffix` surround a credential, as in a URL, and hold no other.
fn is_credential_template(prefix: &str, suffix: &str) -> bool {
    let sample = [prefix, SAMPLE_CREDENTIAL, suffix].concat();
    let masked = mask_credentials(&sample);
    !masked.contains(SAMPLE_CREDENTIAL)
        && masked.starts_with(prefix)
        && masked.ends_with(suffix)
        && (suffix.is_empty() || suffix.starts_with(['@', ';', '&', '"', '\'', ' ']))
        && !(suffix.contains(' ') && URL.is_match(suffix))
        && has_only_public_parts(&[prefix, MARKER, suffix].concat())
}

/// Returns whether `label` has one of `LABEL_WORDS`, and beside `DEPLOYMENT_WORDS` only
/// abbreviations or one name.
fn is_key_label(label: &str) -> bool {
    let lowercase = label.to_ascii_lowercase();
    let (label_words, mut other_words): (Vec<_>, Vec<_>) =
        (lowercase.split_terminator(LABEL_SEPARATORS)).partition(|word| {
            LABEL_WORDS.contains(&word.trim_end_matches(|digit: char| digit.is_ascii_digit()))
        });
    other_words.retain(|word| !DEPLOYMENT_WORDS.contains(word));
    let is_one_name = matches!(other_words[..], [name] if name.chars().all(char::is_alphabetic));
    !label_words.is_empty()
        && has_only_plain_words(label)
        && (is_one_name || other_words.concat().len() < MIN_PASSPHRASE_LENGTH)
}

/// Returns whether `label` names a kind of key, and a random key starts `text`.
fn is_labelled_key(label: &str, text: &[char]) -> bool {
    let is_in_key = |character: &char| {
        character.is_ascii_alphanumeric() || LABEL_SEPARATORS.contains(character)
    };
    let key = String::from_iter(text.iter().copied().take_while(is_in_key));
    (is_key_label(label) || SLACK_LABEL.is_match(label))
        && label.ends_with(LABEL_SEPARATORS)
        && label.chars().all(|character| is_in_key(&character))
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
            ("[app:sunshine42@tcp(db)/shop?token=]new", false),
            ("[scott/tiger@db?token=]new", false),
            ("[https://sunshine42@example.com/?token=]new", false),
            ("[user=scott/tiger;password=]new", false),
            ("[sqlplus scott tiger --token=]new", false),
            ("[postgres://app:]new[@db/shop?salt=sunshine]", false),
            ("[postgres://app:]new[@db:sunshine]", false),
            ("[live-horse-battery-staple-]Hn3cV8yDu5Ge1JaF", false),
            ("[https://eo1x2y3z4w.example.com/?token=]new", false),
            ("[sk-ant-api03-]Hn3cV8yDu5Ge1JaF", true),
            ("[mycompany-api-key-]Hn3cV8yDu5Ge1JaF", true),
            (
                "[export DATABASE_URL='postgres://app:]new[@db/shop?sslmode=require']",
                true,
            ),
            ("[Authorization: Bearer ]new", true),
            ("[const API_TOKEN = ']new[';]", true),
            (
                "[https://api.example.com/v1/items?format=json&token=]new",
                true,
            ),
            (
                "[host=db port=5432 user=app password=]new[ dbname=shop]",
                true,
            ),
            ("[mysql://app:]new[@db/shop_20270109?charset=utf8mb4]", true),
            (
                "[mongodb://app:]new[@one:27017/shop?w=majority&appName=Cluster0]",
                true,
            ),
            (
                "[Server=tcp:db,1433;Password=]new[;Encrypt=True;Connection Timeout=30;]",
                true,
            ),
            ("[mysql -u root -p]new", true),
            ("[curl -u admin:]new", true),
            ("[redis://:]new[@localhost:6379/0]", true),
            ("[https://oauth2:]new[@example.com/team/shop.git]", true),
            (
                "[Server=tcp:a.example.net,1433;Persist Security Info=False;User ID=app@a;Password=]new[;Encrypt=True;]",
                true,
            ),
            (
                "[jdbc:sqlserver://db:1433;databaseName=shop;password=]new",
                true,
            ),
            (
                "[Server=localhost\\SQLEXPRESS;Application Name=My Shop;Password=]new[;]",
                true,
            ),
            (
                "[mysql://app:]new[@db/shop?sslaccept=strict&pool=25&ssl_cert_reqs=required]",
                true,
            ),
            (
                "[postgres://app:]new[@db/shop?sslrootcert=/etc/ssl/ca.pem]",
                true,
            ),
            (
                "[https://app:]new[@example.com/?passport=4839201748]",
                false,
            ),
            (
                "[Bearer ]new[ https://example.com/violet-otter-maple]",
                false,
            ),
            ("[host=db sslpassword=sunshine password=]new", false),
            ("[DSN=app:sunshine42@tcp(db)/shop?token=]new", false),
            ("[mongodb://app:]new[@one,two/shop?replicaSet=rs0]", true),
            ("[postgres://app:]new[@${DB_HOST}:5432/shop]", true),
            (
                "[curl -H 'Authorization: Bearer ]new[' https://example.com/violet-otter]",
                false,
            ),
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
