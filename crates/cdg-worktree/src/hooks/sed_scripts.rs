//! Tells whether `sed` runs no program. Its command `e` and its flag `e` do, and so may syntax that is not understood.

const SHORT_FLAGS: &str = "nErsuz";
const LONG_FLAGS: [&str; 4] = ["--in-place", "--null-data", "--quiet", "--regexp-extended"];

/// `arguments` have no shell quotes.
pub fn is_plain_sed_command(arguments: &[String]) -> bool {
    let (mut scripts, mut operands, mut arguments) = (Vec::new(), Vec::new(), arguments.iter());
    while let Some(argument) = arguments.next() {
        let option = argument.strip_prefix('-');
        match option.map(|option| option.trim_start_matches(|flag| SHORT_FLAGS.contains(flag))) {
            // The `-i` of BSD takes an empty argument.
            None if argument.is_empty() => {}
            None => operands.push(argument),
            Some("e") => scripts.extend(arguments.next()),
            Some(rest)
                if rest.is_empty()
                    || rest.starts_with('i')
                    || LONG_FLAGS.contains(&&**argument) => {}
            Some(_) => return false,
        }
    }
    if scripts.is_empty() {
        scripts.extend(operands.first());
    }
    scripts
        .into_iter()
        .all(|script| parse_script(script).is_some())
}

/// Returns what follows the first `delimiter` of `text` that no backslash precedes. In a regular
/// expression, a bracket expression may have the delimiter too.
fn skip_field(mut text: &str, delimiter: char, is_regex: bool) -> Option<&str> {
    loop {
        let mut characters = text.chars();
        match characters.next()? {
            character if character == delimiter => return Some(characters.as_str()),
            '\\' => drop(characters.next()),
            // Programs differ in whether it ends the field there.
            '[' if is_regex
                && text
                    .get(..text.get(2..)?.find(']')? + 2)?
                    .contains(delimiter) =>
            {
                return None;
            }
            _ => {}
        }
        text = characters.as_str();
    }
}

fn parse_script(mut script: &str) -> Option<()> {
    loop {
        // Separators, line addresses and the commands without arguments.
        script = script.trim_start_matches(|character: char| {
            character.is_ascii_digit() || " \t\n;,$!+~{}=dDgGhHnNpPqQx".contains(character)
        });
        let mut characters = script.chars();
        script = match characters.next() {
            None => return Some(()),
            Some('/') => skip_field(characters.as_str(), '/', true)?,
            Some(command @ ('s' | 'y')) => {
                let delimiter = characters.next()?;
                let rest = skip_field(characters.as_str(), delimiter, command == 's')?;
                skip_field(rest, delimiter, false)?
                    .trim_start_matches(|flag| "gpiIm0123456789".contains(flag))
            }
            Some('a' | 'c' | 'i') => {
                skip_field(characters.as_str(), '\n', false).unwrap_or_default()
            }
            Some(_) => return None,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_script_without_a_program_is_plain() {
        for (arguments, expected) in [
            ("-i 's/e/e/g; /e/d; 20a text; e' a", true),
            ("-i '' -ne '1,/[a-z]/p' -e 's|/e|\\|e|' e", true),
            ("'1e date' a", false),
            ("s/a/date/ge a", false),
            ("-e p -e e a", false),
            ("'1a text\ne date' a", false),
            ("'s/[/]/a/e' a", false),
            ("-f script a", false),
            ("--expression=e a", false),
        ] {
            let is_plain = is_plain_sed_command(&shlex::split(arguments).unwrap());
            assert_eq!(is_plain, expected, "{arguments}");
        }
    }
}
