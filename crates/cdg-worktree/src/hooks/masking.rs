//! Masks well-known credential shapes in captured messages, before they are written to any disk.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::OnceLock;

use regex::bytes::{Regex, RegexBuilder};

const PLACEHOLDER: &str = "[masked]";
/// From this length, one search for all literals repays the cost of compiling it.
const MIN_COMBINED_SEARCH_BYTES: usize = 256 << 10;

/// `(literals, pattern)`. A pattern is compiled only if the text contains one of its literals,
/// because each hook is a new process. The group that matched is masked, else the whole match.
const RULES: [(&[&str], &str); 13] = [
    (
        &["PRIVATE KEY"],
        r"-----BEGIN [A-Z ]*PRIVATE KEY[A-Z ]*-----((?:[\w+/=\s\\:,]|\b-\b){32,})",
    ),
    (&["AKIA", "ASIA"], r"\b(?:AKIA|ASIA)[A-Z0-9]{16}\b"),
    (
        &["ghp_", "gho_", "ghu_", "ghs_", "ghr_", "github_pat_"],
        r"(?:gh[pousr]_[A-Za-z0-9]{30,}|github_pat_\w{22,})",
    ),
    // Anthropic and OpenAI.
    (
        &["sk-"],
        r"\bsk-(?:(?:ant|proj|svcacct|admin|or)-[\w-]{16,}|[A-Za-z0-9]{20,})",
    ),
    // Stripe.
    (
        &["k_live_", "k_test_", "whsec_"],
        r"\b(?:[sr]k_(?:live|test)|whsec)_[A-Za-z0-9]{16,}",
    ),
    (
        &["xox", "xapp-"],
        r"\b(?:xox[abeoprs]|xapp)-[A-Za-z0-9-]{10,}",
    ),
    (
        &["hooks.slack.com"],
        r"hooks\.slack\.com/services/([\w/]{20,})",
    ),
    // Google, GitLab, PyPI, npm and Hugging Face.
    (
        &["AIza", "glpat-", "pypi-", "npm_", "hf_"],
        r"\b(?:(?:AIza|glpat-|pypi-Ag)[\w-]{20,}|(?:npm|hf)_[A-Za-z0-9]{30,})",
    ),
    // JSON Web Token.
    (&["eyJ"], r"\beyJ[\w-]{8,}\.eyJ[\w-]{8,}\.[\w-]{8,}"),
    // The password in a URL.
    (&["://"], r#"://[^\s/:@"']*:([^\s/@"'${<][^\s/@"']*)@"#),
    (&["Bearer ", "bearer "], r"[Bb]earer +([\w.~+/-]{20,}=*)"),
    (
        &["uthorization: Basic "],
        r"uthorization: Basic +([\w+/]{8,}=*)",
    ),
    // Assignments to conventionally named variables.
    (
        &[
            "SECRET",
            "TOKEN",
            "PASSWORD",
            "API_KEY",
            "secret_access_key",
        ],
        concat!(
            r"(?:SECRET|TOKEN|PASSWORD|API_KEY|SECRET_KEY|SECRET_ACCESS_KEY|secret_access_key)",
            r#"(?:=["']?([\w.+/=@!#%^&*-]{8,})|["']? *[=:] *["']([^\s"'$]{8,})["']"#,
            r"| *[=:] *([A-Za-z0-9+/]{32,}=*))",
        ),
    ),
];

pub fn mask_credentials(text: &str) -> Cow<'_, str> {
    static REGEXES: [OnceLock<Regex>; RULES.len()] = [const { OnceLock::new() }; RULES.len()];
    let mut ranges = Vec::new();
    let found_literals = find_literals(text);
    for ((literals, pattern), regex) in RULES.iter().zip(&REGEXES) {
        if literals
            .iter()
            .any(|literal| found_literals.contains(literal.as_bytes()))
        {
            let regex = regex.get_or_init(|| {
                RegexBuilder::new(pattern)
                    .unicode(false)
                    .build()
                    .expect("the pattern is valid")
            });
            let matches = regex.captures_iter(text.as_bytes());
            ranges
                .extend(matches.filter_map(|groups| Some(groups.iter().flatten().last()?.range())));
        }
    }
    if ranges.is_empty() {
        return text.into();
    }
    ranges.sort_unstable_by_key(|range| range.start);
    let mut masked = String::with_capacity(text.len());
    let mut offset = 0;
    // Each range is bounded by ASCII characters, so it is on character boundaries.
    for range in ranges {
        if range.start >= offset {
            masked.extend([&text[offset..range.start], PLACEHOLDER]);
        }
        offset = offset.max(range.end);
    }
    masked.push_str(&text[offset..]);
    masked.into()
}

/// Lists the literals of [`RULES`] that `text` contains. None is a prefix of another.
fn find_literals(text: &str) -> HashSet<&[u8]> {
    let literals = RULES
        .iter()
        .flat_map(|(literals, _)| literals.iter().copied());
    if text.len() < MIN_COMBINED_SEARCH_BYTES {
        return literals
            .filter(|literal| text.contains(literal))
            .map(str::as_bytes)
            .collect();
    }
    let pattern = Vec::from_iter(literals.map(regex::escape)).join("|");
    let regex = Regex::new(&pattern).expect("the pattern is valid");
    // Literals can overlap, so each search starts one byte after the start of the last match.
    let matches = std::iter::successors(regex.find(text.as_bytes()), |last| {
        regex.find_at(text.as_bytes(), last.start() + 1)
    });
    matches.map(|found| found.as_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn masks_each_shape_and_keeps_its_context() {
        let random = "a1B2c3D4e5".repeat(4);
        let cases = [
            ("é ", format!("AKIA{}", "A1B2".repeat(4)), " é"),
            ("", format!("ghp_{random}"), "."),
            ("key ", format!("sk-ant-api03-{random}"), "\n"),
            ("(", format!("sk_live_{random}"), ")"),
            ("", format!("xoxb-123-{random}"), ""),
            ("", format!("AIza{random}"), ""),
            ("Bearer ", format!("eyJ{random}.eyJ{random}.{random}"), ""),
            ("postgres://app:", "pässword".to_owned(), "@db/app"),
            ("export CDG_TOKEN=", random.clone(), " && ls"),
            ("DB_PASSWORD = \"", "hunter2hunter2".to_owned(), "\""),
            ("aws_secret_access_key = ", random.clone(), ""),
            (
                "-----BEGIN RSA PRIVATE KEY-----",
                format!("\nProc-Type: 4,ENCRYPTED\n{random}\n"),
                "-----END RSA PRIVATE KEY----- done",
            ),
        ];
        for (prefix, secret, suffix) in cases {
            let text = format!("{prefix}{secret}{suffix}");
            assert_eq!(
                mask_credentials(&text),
                format!("{prefix}{PLACEHOLDER}{suffix}")
            );
            let padded = " ".repeat(MIN_COMBINED_SEARCH_BYTES) + &text;
            assert_eq!(find_literals(&padded), find_literals(&text));
        }
    }

    #[test]
    fn keeps_ordinary_text() {
        for text in [
            "task-management-system-overview and sk-learn-compatible-estimators",
            "commit 0123456789abcdef0123456789abcdef01234567",
            "TOKEN = read_token_from_environment()",
            "API_KEY=$API_KEY https://example.com:8080/a@b ssh://git@example.com",
        ] {
            assert_eq!(mask_credentials(text), text);
        }
    }
}
