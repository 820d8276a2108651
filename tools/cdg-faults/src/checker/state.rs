//! Checks reads at a version against the writes among its ancestors.
//!
//! Inserted characters are unique, so the visible characters and their origins follow from the
//! requests without a merge algorithm. Their order must be one total order across all versions.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde_json::Value;

use super::graph::{Graph, WriteSet, expand_spans};
use super::{CheckResult, Promise, require};
use crate::history::{Call, StoreId, get_string, list_elements, list_file_texts};

/// The delta IDs of a version, and a path.
type FileVersion<'a> = (Vec<&'a str>, &'a str);
/// The IDs of the messages that a replica shows as placeholders.
pub(super) type ErasedMessages<'a> = BTreeSet<&'a str>;

#[derive(Default)]
struct Character<'a> {
    inserting_write: usize,
    delta: String,
    cause: &'a str,
    deleting_writes: Vec<usize>,
    /// The characters that directly followed this one in any text.
    successors: BTreeSet<char>,
}

#[derive(Default)]
pub(super) struct StateChecker<'a> {
    characters: BTreeMap<char, Character<'a>>,
    texts: HashMap<FileVersion<'a>, Vec<char>>,
    /// The first answer to each read, and its store.
    answers: HashMap<(&'a str, &'a Value, ErasedMessages<'a>), (&'a Value, StoreId)>,
    /// The `relayed_by` of each message and comment in the stores that have downloaded or uploaded it.
    uploaders: HashMap<&'a str, &'a Value>,
    pub comparison_count: usize,
}

fn get_file_version<'a>(params: &'a Value, path: &'a str) -> FileVersion<'a> {
    (
        list_elements(&params["version"])
            .iter()
            .map(get_string)
            .collect(),
        path,
    )
}

impl<'a> StateChecker<'a> {
    /// Requires all stores to name the same `uploader` of the message or comment `id`.
    pub fn compare_uploader(&mut self, id: &'a str, uploader: &'a Value) -> CheckResult {
        let expected = *self.uploaders.entry(id).or_insert(uploader);
        require!(
            Convergence,
            uploader == expected,
            "delta {id} was relayed by {uploader} and by {expected}"
        );
        Ok(())
    }

    /// Applies the splices of the `edit_file` write with `index` to the text at its parents.
    pub fn add_edit(&mut self, graph: &Graph<'a>, index: usize) -> CheckResult {
        let write = &graph.writes[index];
        let params = &write.call.params;
        let mut text = self.get_text(params)?.to_vec();
        for (splice_index, splice) in list_elements(&params["splices"]).iter().enumerate() {
            let [offset, delete_count] =
                [0, 1].map(|field| splice[field].as_u64().unwrap_or(0) as usize);
            require!(
                CompleteState,
                offset + delete_count <= text.len(),
                "the out-of-range splice {splice} was saved"
            );
            let inserted = get_string(&splice[2]);
            for character in inserted.chars() {
                let entry = self.characters.entry(character).or_default();
                entry.inserting_write = index;
                entry.delta = write.get_delta_id(splice_index).unwrap_or_default();
                entry.cause = get_string(&params["cause"]);
            }
            for character in text.splice(offset..offset + delete_count, inserted.chars()) {
                self.characters
                    .entry(character)
                    .or_default()
                    .deleting_writes
                    .push(index);
            }
            self.record_order(&text);
        }
        self.texts
            .insert((vec![write.id], get_string(&params["path"])), text);
        Ok(())
    }

    pub fn check_files(
        &mut self,
        params: &'a Value,
        result: &'a Value,
        ancestors: &WriteSet,
    ) -> CheckResult {
        let is_visible = |character: &Character| {
            ancestors.contains(character.inserting_write)
                && !character
                    .deleting_writes
                    .iter()
                    .any(|&write| ancestors.contains(write))
        };
        let visible = self
            .characters
            .iter()
            .filter(|(_, character)| is_visible(character));
        let mut expected: BTreeSet<char> = visible.map(|(&character, _)| character).collect();
        let files = list_file_texts(result);
        for (path, text) in &files {
            for character in text.chars() {
                require!(
                    CompleteState,
                    expected.remove(&character),
                    "{character:?} in {path} is repeated, deleted or not yet inserted"
                );
            }
        }
        require!(
            CompleteState,
            expected.is_empty(),
            "the files lack {expected:?}"
        );
        for (path, text) in files {
            let text: Vec<char> = text.chars().collect();
            self.record_order(&text);
            let expected = self
                .texts
                .entry(get_file_version(params, path))
                .or_insert_with(|| text.clone());
            require!(
                Convergence,
                *expected == text,
                "{path} is {text:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    pub fn check_blame(&self, params: &'a Value, result: &Value) -> CheckResult {
        let mut offset = 0;
        for span in list_elements(&result["spans"]) {
            require!(
                Provenance,
                span["offset"] == offset,
                "the span {span} does not start at {offset}"
            );
            offset += span["length"].as_u64().unwrap_or(0);
        }
        let text = self.get_text(params)?;
        require!(
            Provenance,
            offset == text.len() as u64,
            "the spans cover {offset} of {} characters",
            text.len()
        );
        for (character, span) in text.iter().zip(expand_spans(result)) {
            let Character { delta, cause, .. } = &self.characters[character];
            require!(
                Provenance,
                span["delta"] == *delta && span["message"] == *cause,
                "{character:?} has the span {span}, expected delta {delta} and message {cause}"
            );
        }
        Ok(())
    }

    /// Requires `result` to equal each earlier answer to the same read with the same erasures.
    pub fn compare_answer(
        &mut self,
        call: &'a Call,
        result: &'a Value,
        store: StoreId,
        erased: ErasedMessages<'a>,
    ) -> CheckResult {
        let (expected, first_store) = *self
            .answers
            .entry((&call.method, &call.params, erased))
            .or_insert((result, store));
        require!(
            Convergence,
            result == expected || remove_uploaders(result) == remove_uploaders(expected),
            "{} returned {result}, but {expected} on store {first_store}",
            call.method
        );
        self.comparison_count += usize::from(store != first_store);
        Ok(())
    }

    /// Requires a topological order of the characters' successor relation.
    pub fn check_character_order(&self) -> CheckResult {
        let mut predecessor_counts: BTreeMap<char, usize> = BTreeMap::new();
        for &successor in self
            .characters
            .values()
            .flat_map(|character| &character.successors)
        {
            *predecessor_counts.entry(successor).or_default() += 1;
        }
        let mut ready: Vec<_> = self
            .characters
            .keys()
            .filter(|character| !predecessor_counts.contains_key(character))
            .collect();
        while let Some(character) = ready.pop() {
            for successor in &self.characters[character].successors {
                let count = predecessor_counts
                    .get_mut(successor)
                    .expect("each successor is counted");
                *count -= 1;
                if *count == 0 {
                    predecessor_counts.remove(successor);
                    ready.push(successor);
                }
            }
        }
        require!(
            Convergence,
            predecessor_counts.is_empty(),
            "the texts of the history order some characters in both ways"
        );
        Ok(())
    }

    fn record_order(&mut self, text: &[char]) {
        for pair in text.windows(2) {
            self.characters
                .entry(pair[0])
                .or_default()
                .successors
                .insert(pair[1]);
        }
    }

    fn get_text(&self, params: &'a Value) -> CheckResult<&[char]> {
        let key = get_file_version(params, get_string(&params["path"]));
        let text = self.texts.get(&key).map(Vec::as_slice);
        text.ok_or_else(|| {
            (
                Promise::CompleteState,
                format!("no earlier read returned the file {key:?}"),
            )
        })
    }
}

/// Checks a `list_messages` or `list_comments` result, whose items have their ID in `id_field`.
/// Returns the items that are shown as placeholders.
pub(super) fn check_listed_texts<'a>(
    graph: &Graph,
    ancestors: &WriteSet,
    items: &'a [Value],
    id_field: &str,
) -> CheckResult<ErasedMessages<'a>> {
    let mut expected_texts = HashMap::new();
    for write in ancestors.ones().map(|index| &graph.writes[index]) {
        if let ("message", "append_message") | ("comment", "add_comment") =
            (id_field, write.call.method.as_str())
        {
            expected_texts.insert(
                write.get_delta_id(0).unwrap_or_default(),
                get_string(&write.call.params["text"]),
            );
        }
    }
    let mut erased = ErasedMessages::new();
    for item in items {
        let (id, text) = (get_string(&item[id_field]), get_string(&item["text"]));
        let expected = expected_texts.remove(id);
        require!(
            CompleteState,
            expected.is_some(),
            "{id_field} {id} is repeated or not an ancestor"
        );
        if let Some(expected) = expected.filter(|&expected| expected != text) {
            require!(
                CompleteState,
                text == "*".repeat(expected.chars().count()),
                "{id_field} {id} is {text:?}, expected {expected:?}"
            );
            erased.insert(id);
        }
    }
    require!(
        CompleteState,
        expected_texts.is_empty(),
        "the {id_field} list lacks {:?}",
        expected_texts.keys()
    );
    Ok(erased)
}

/// Removes the users that a store learns only by a sync. They are compared separately.
fn remove_uploaders(result: &Value) -> Value {
    let mut result = result.clone();
    for field in ["messages", "comments"] {
        let items = result.get_mut(field).and_then(Value::as_array_mut);
        for item in items.into_iter().flatten().filter_map(Value::as_object_mut) {
            item.remove("relayed_by");
            item.remove("restored_by");
        }
    }
    result
}
