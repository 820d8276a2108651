//! Names that a file system treats as equal although their bytes differ.

use std::collections::{BTreeSet, HashMap};

use super::fold_name;

/// Why a known name still opens a file, although the directory does not list it. This happens on
/// file systems that ignore case or Unicode normalization.
#[derive(Debug, PartialEq)]
pub enum Alias {
    /// The file system stores the name in this other Unicode form. It is the same file.
    Respelled(String),
    /// It opens another known file, so it is not on this disk at all.
    Shadowed,
    /// The file was renamed, for example by changing only its case.
    Renamed,
}

pub fn classify_aliases(
    known: &BTreeSet<String>,
    listed: &BTreeSet<String>,
) -> Vec<(String, Alias)> {
    use unicode_normalization::UnicodeNormalization;

    let mut listed_by_folded_name: Option<HashMap<String, &String>> = None;
    let classify = |name: &String| {
        let index = listed_by_folded_name
            .get_or_insert_with(|| listed.iter().map(|name| (fold_name(name), name)).collect());
        let alias = match index.get(&fold_name(name)) {
            Some(&other) if known.contains(other) => Alias::Shadowed,
            Some(&other) if other.nfc().eq(name.nfc()) => Alias::Respelled(other.clone()),
            _ => Alias::Renamed,
        };
        (name.clone(), alias)
    };
    known.difference(listed).map(classify).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classifies_names_on_a_case_insensitive_normalizing_file_system() {
        let known = ["README", "readme", "caf\u{e9}", "old", "same"]
            .map(String::from)
            .into();
        let listed = ["README", "cafe\u{301}", "OLD", "same"]
            .map(String::from)
            .into();
        let expected = [
            (
                "caf\u{e9}".to_owned(),
                Alias::Respelled("cafe\u{301}".to_owned()),
            ),
            ("old".to_owned(), Alias::Renamed),
            ("readme".to_owned(), Alias::Shadowed),
        ];
        assert_eq!(classify_aliases(&known, &listed), expected);
    }
}
