//! Masks credentials in captured messages, before they are written to any disk.

mod assignments;

use std::borrow::Cow;
use std::sync::OnceLock;

use regex::bytes::{Regex, RegexBuilder};

pub(crate) const PLACEHOLDER: &str = "[masked]";
/// From this length, compiling one search for many literals is faster than searching for each.
const MIN_COMBINED_SEARCH_BYTES: usize = 1 << 20;
/// Replaces the word `VALUE` in a pattern: one shell argument that is not a variable.
const VALUE: &str = r#"(?:'([^'\n]+)'|"([^"$\n][^"\n]*)"|([^\s"'$-][^\s"']*))"#;
/// Replaces the word `ARGUMENTS`: any part of one shell command, which may have continuation lines.
const ARGUMENTS: &str = r"(?:[^\n|;&]|\\\r?\n)*?";

/// `(literals, pattern)`. Each hook is a new process, so a pattern is compiled only if the lowercase
/// text contains one of its literals. The group that matched is masked, else the whole match.
const RULES: &[(&[&str], &str)] = &[
    (
        &["private key"],
        r"-----BEGIN [A-Z ]*PRIVATE KEY[A-Z ]*-----((?:[\w+/=\s\\:,]|\b-\b){32,})",
    ),
    // The same after any header, or in concatenated string literals.
    (
        &["private key"],
        concat!(
            r"-----BEGIN [A-Z ]*PRIVATE KEY[A-Z ]*-----((?:[^-]|-[^-]){0,200}?[A-Za-z0-9+/]{40,}=*",
            r"(?:[^\w-]{1,80}[A-Za-z0-9+/=]+)*)",
        ),
    ),
    (&["akia", "asia"], r"\b(?:AKIA|ASIA)[A-Z0-9]{16}\b"),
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
        &["aiza", "glpat-", "pypi-", "npm_", "hf_"],
        r"\b(?:(?:AIza|glpat-|pypi-Ag)[\w-]{20,}|(?:npm|hf)_[A-Za-z0-9]{30,})",
    ),
    // JSON Web Token.
    (&["eyj"], r"\beyJ[\w-]{8,}\.eyJ[\w-]{8,}\.[\w-]{8,}"),
    // The password in a URL. A port that a path follows is not one.
    (
        &["://"],
        r#"://[^\s/:"']*:(\d+|\d*[^\s\d/@"'${<][^\s"']*)@[\w\[$]"#,
    ),
    (&["bearer "], r"[Bb]earer +([\w.~+/-]{20,}=*)"),
    (
        &["authorization"],
        r#"(?i)authorization[\\"'\]]* *[:=] *[\\"']*(?:basic|bearer|token|apikey) +([\w.~+/-]+=*)"#,
    ),
    // With any scheme or none, a value that does not resemble an identifier, or a list of parameters.
    (
        &["authorization"],
        concat!(
            r#"(?i)authorization(?:[\\"'\]]* *[:=]|["'],) *[\\"']*(?:[a-z][\w-]* +(\w+=[^\s=][^\r\n']*)|(?:[a-z][\w-]* +)?"#,
            r"([\w.~+/:-]*\d[\w.~+/:=-]{5,}|[\w.~+/:-]{7,}\d[\w.~+/:=-]*|[a-z+/]{24,}=*))",
        ),
    ),
    (
        &["cookie"],
        r#"(?i)cookie(?:[\\"'\]]*: *[\\"']*|[\\"'\]]+ *(?:=>|[=,]) *[\\"']+)[\w.-]+=([^\r\n"'$][^\r\n"']*)"#,
    ),
    (
        &["curl", "wget"],
        concat!(
            r"\b(?:curl|wget)\b(?:[^\n]|\\\n)*? (?:-[a-zA-Z]*[uU] *|--(?:proxy-)?user[ =])",
            r#"(?:'[^':]*:([^']+)'|"[^":]*:([^"$][^"]*)"|[^\s:]*:VALUE)"#,
        ),
    ),
    // Programs that take a password in an option of one letter.
    (
        &["mysql", "mariadb"],
        r"\b(?:mysql|mariadb)ARGUMENTS\s-pVALUE",
    ),
    (
        &["sshpass", " login", "mongo"],
        r"(?:\bsshpass| login|\bmongo(?:sh|dump|restore)) (?:ARGUMENTS\s)??-p(?: |\\\r?\n)*VALUE",
    ),
    (&["redis-cli"], r"\bredis-cliARGUMENTS\s-a +VALUE"),
    (&["sqlcmd"], r"\bsqlcmdARGUMENTS\s-P *VALUE"),
    // SQL, .netrc and prose.
    (
        &["identified ", "password"],
        r"(?i)\b(?:identified (?:with \w+ )?by|password) +'([^'\n]+)'",
    ),
    (
        &["machine "],
        r"\bmachine +\S+\s+login +\S+\s+password +VALUE",
    ),
    (
        &[
            "password ",
            "passphrase ",
            "key is",
            "token is",
            "secret is",
        ],
        concat!(
            r"(?i)\b(?:password|passphrase|api key|token|secret) (?:is|to):? +",
            r#"(?:["'`]([^\s"'`]+)["'`]|([a-z_!@#-]*\d\S{2,}|[a-z_!@#-]{3,}\d\S*))"#,
        ),
    ),
];

pub fn mask_credentials(text: &str) -> Cow<'_, str> {
    static REGEXES: [OnceLock<Regex>; RULES.len()] = [const { OnceLock::new() }; RULES.len()];
    let lowercase = text.to_ascii_lowercase();
    let literals = Vec::from_iter(
        RULES
            .iter()
            .flat_map(|(literals, _)| literals.iter().copied()),
    );
    let offsets = find_literals(&lowercase, &literals);
    let contains_literal = |literal: &&str| {
        offsets
            .iter()
            .any(|&offset| lowercase[offset..].starts_with(literal))
    };
    let mut ranges = assignments::find_secret_values(text, &lowercase);
    for ((literals, pattern), regex) in RULES.iter().zip(&REGEXES) {
        if literals.iter().any(contains_literal) {
            let regex = regex.get_or_init(|| {
                compile_pattern(
                    &pattern
                        .replace("VALUE", VALUE)
                        .replace("ARGUMENTS", ARGUMENTS),
                )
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

/// Lists the offsets in `text` at which one of `literals` starts, in ascending order.
fn find_literals(text: &str, literals: &[&str]) -> Vec<usize> {
    let bytes = text.as_bytes();
    if bytes.len() < MIN_COMBINED_SEARCH_BYTES {
        let mut offsets = Vec::from_iter(
            literals
                .iter()
                .flat_map(|literal| memchr::memmem::find_iter(bytes, literal)),
        );
        offsets.sort_unstable();
        return offsets;
    }
    let regex =
        compile_pattern(&Vec::from_iter(literals.iter().copied().map(regex::escape)).join("|"));
    // Literals can overlap.
    let matches = std::iter::successors(regex.find(bytes), |last| {
        regex.find_at(bytes, last.start() + 1)
    });
    matches.map(|found| found.start()).collect()
}

fn compile_pattern(pattern: &str) -> Regex {
    let result = RegexBuilder::new(pattern).unicode(false).build();
    result.expect("the pattern is valid")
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
        }
    }

    #[test]
    fn masks_ordinary_values_by_their_context() {
        let templates = [
            "POSTGRES_PASSWORD: %",
            "  - PGPASSWORD=% psql",
            "DB_PASSWORD = %\r\nPORT = 1",
            "DB_PASS=%",
            "STRIPE_SECRET_PROD=%",
            "SECRET_KEY_BASE := %",
            "ENV GITHUB_TOKEN %",
            "password: %",
            "spring.datasource.password=%",
            r#"{"api_key": "%", "user": "a"}"#,
            r#"curl -d "{\"clientSecret\":\"%\"}""#,
            "{'access_token' => '%'}",
            r#"os.environ["OPENAI_API_KEY"] = "%""#,
            r#"const PASSWORD: &str = "%";"#,
            r#"connect(user="a", passwd="%")"#,
            "Server=db;User Id=app;Pwd=%;Pooling=true",
            "jdbc:postgresql://db/app?user=app&password=%&ssl=true",
            "<password>%</password>",
            "- name: DB_PASSWORD\n  value: %",
            "curl -H 'X-Api-Key: %' host",
            "curl -H 'Authorization: Token %' host",
            "//registry.example.com/:_authToken=%",
            "deploy --password % --force",
            "deploy --db-password='%'",
            "deploy --token %",
            "keytool -storepass % -list",
            "aws configure set aws_secret_access_key %",
            "curl -sS \\\n -u user:% https://example.com",
            "curl --user 'user:%' example.com",
            "mysql -u root -p% app",
            "sshpass -p % ssh host",
            "docker login -u a -p '%' registry",
            "redis-cli -h cache -a % ping",
            "CREATE USER a IDENTIFIED BY '%';",
            "ALTER ROLE a WITH PASSWORD '%';",
            "machine example.com login a password %",
            "redis://:%@cache:6379",
            "the password is `%`.",
        ];
        for value in ["x", "hunter2", "mysecretphrase", "a/B+c9"] {
            for template in templates {
                let text = template.replace('%', value);
                assert_eq!(mask_credentials(&text), template.replace('%', PLACEHOLDER));
            }
        }
        let padding = "\n".repeat(MIN_COMBINED_SEARCH_BYTES);
        let text = templates.join("\n") + &padding;
        assert!(mask_credentials(&text.replace('%', "x")) == text.replace('%', PLACEHOLDER));
    }

    #[test]
    fn masks_a_value_with_punctuation_to_its_end() {
        for (text, expected) in [
            ("DB_PASSWORD='a$b c' run", "DB_PASSWORD='[masked]' run"),
            ("DB_PASSWORD=a&b;c(é) run", "DB_PASSWORD=[masked] run"),
            (r#""password": "a\"b", 1"#, r#""password": "[masked]", 1"#),
            ("password: '$2b$12$abc'", "password: '[masked]'"),
            ("amqp://a:p@ss@host/x", "amqp://a:[masked]@host/x"),
        ] {
            assert_eq!(mask_credentials(text), expected);
        }
    }

    #[test]
    fn keeps_ordinary_text() {
        for text in [
            "fn log_in(password: &str, token: Token) { self.password = password; }",
            "password: String,\nsecret: Option<String>,\npassword: str = None",
            "if password == other or token != END: token = next_token",
            "connect(password=settings.database_password, api_key=api_key)",
            "MAX_TOKENS = 4096\nPASSWORD_FILE=/run/secrets/db\nPWD=/home/a\nbypass = 1",
            r#"PASSWORD="${PASSWORD}" token: ${{ secrets.TOKEN }} api_key = os.environ["KEY"]"#,
            "docker login --password-stdin; docker run -u 1000:1000 -p 80:80 image",
            "mysql -u root -p app; deploy --password --verbose; use secret::Store;",
            "Reset the password when the token is invalid",
            "task-management-system-overview and sk-learn-compatible-estimators",
            "commit 0123456789abcdef0123456789abcdef01234567",
            "TOKEN = read_token_from_environment()",
            "API_KEY=$API_KEY https://example.com:8080/a@b ssh://git@example.com",
        ] {
            assert_eq!(mask_credentials(text), text);
        }
    }
}
