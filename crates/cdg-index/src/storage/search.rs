//! Answers queries from the stored records.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Bound;
use std::sync::Arc;

use cdg_wire::{ALL_PROJECTS, AccessRole};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::de::DeserializeOwned;
use tantivy::collector::{Collector, FilterCollector, TopDocs};
use tantivy::query::{BooleanQuery, ConstScoreQuery, Occur, RangeQuery, TermQuery};
use tantivy::schema::{Field, IndexRecordOption, Value};
use tantivy::{DocAddress, Order, Searcher, TantivyDocument, Term};

use super::{END_TIME, Key, RECORD, START_TIME, Storage};
use crate::words::list_words;
use crate::{
    Answer, FileRecord, Filter, MAX_RESULT_COUNT, MessageRecord, Query, Result, Scope,
    VersionCommits,
};

const MAX_MESSAGE_COUNT: usize = 1024;
const MAX_EXCERPT_BYTES: usize = 400;
const MAX_EXAMINED_FILE_COUNT: usize = 128;
const MAX_RARE_LINE_FILE_COUNT: u64 = 4096;
const MAX_FILE_COUNT: usize = 32;
const MAX_VERSION_COUNT: usize = 4;
const MAX_LINE_COUNT: usize = 200_000;

type Condition = Box<dyn tantivy::query::Query>;

fn match_key(key: Key, value: impl Display) -> Condition {
    Box::new(TermQuery::new(
        key.create_term(value),
        IndexRecordOption::Basic,
    ))
}

fn match_any(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Box::new(BooleanQuery::union(conditions.into_iter().collect()))
}

fn match_range(start: Term, end: Term) -> Condition {
    Box::new(RangeQuery::new(
        Bound::Included(start),
        Bound::Included(end),
    ))
}

fn match_times(field: Field, start_ms: u64, end_ms: u64) -> Condition {
    match_range(
        Term::from_field_u64(field, start_ms),
        Term::from_field_u64(field, end_ms),
    )
}

fn list_conditions(kind: &str, filter: &Filter) -> Vec<Condition> {
    let Filter {
        words,
        prefix,
        author,
        path,
        git_branch,
        since_ms,
        until_ms,
    } = filter;
    let mut conditions = Vec::from_iter(
        list_words(words)
            .iter()
            .map(|word| match_key(Key::Word, word)),
    );
    if conditions.is_empty() && !words.trim().is_empty() {
        conditions.push(match_any([]));
    }
    conditions.push(match_key(Key::Kind, kind));
    for (key, value) in [
        (Key::Author, author),
        (Key::ChangedPath, path),
        (Key::GitBranch, git_branch),
    ] {
        conditions.extend(value.iter().map(|value| match_key(key, value)));
    }
    if let Some((project, "")) = prefix.split_once('/') {
        // A range would read one key for each thread. A thread without a `/` is its own project.
        conditions.push(Box::new(BooleanQuery::new(vec![
            (Occur::Must, match_key(Key::Project, project)),
            (Occur::MustNot, match_key(Key::Thread, project)),
        ])));
    } else if !prefix.is_empty() {
        let last_name = format!("{prefix}{}", char::MAX);
        conditions.push(match_range(
            Key::Thread.create_term(prefix),
            Key::Thread.create_term(last_name),
        ));
    }
    conditions.extend(since_ms.map(|time_ms| match_times(END_TIME, time_ms, u64::MAX)));
    conditions.extend(until_ms.map(|time_ms| match_times(START_TIME, 0, time_ms)));
    conditions
}

fn read_record<T: DeserializeOwned>(searcher: &Searcher, address: DocAddress) -> Result<T> {
    let document: TantivyDocument = searcher.doc(address)?;
    let bytes = document
        .get_first(RECORD)
        .and_then(|value| value.as_bytes());
    // The zero encodes the imported spans as empty in a file of release 0.4, and is otherwise ignored.
    let bytes = [bytes.unwrap_or_default(), &[0]].concat();
    Ok(postcard::from_bytes(&bytes)?)
}

impl Storage {
    pub(super) fn search_project_start_ms(&self, project: &str) -> Result<Option<u64>> {
        let conditions = vec![
            match_key(Key::Project, project),
            match_key(Key::Kind, "thread"),
        ];
        let collector = TopDocs::with_limit(1).order_by_u64_field("start_time", Order::Asc);
        let matches = self
            .reader
            .searcher()
            .search(&BooleanQuery::intersection(conditions), &collector)?;
        Ok(matches.first().and_then(|&(time_ms, _)| time_ms))
    }

    pub fn run_query(&self, scope: &Scope, query: &Query) -> Result<Answer> {
        let (search, mut answer) = (
            Search {
                searcher: self.reader.searcher(),
                scope,
            },
            Answer::default(),
        );
        match query {
            Query::SearchThreads { filter, limit } => {
                answer.threads = search.list_latest(list_conditions("thread", filter), *limit)?
            }
            Query::SearchPrompts { filter, limit } => {
                answer.messages = search.list_latest(list_conditions("prompt", filter), *limit)?;
                let words = list_words(&filter.words);
                answer
                    .messages
                    .iter_mut()
                    .for_each(|prompt| cut_excerpt(prompt, &words));
            }
            Query::GetThreads(names) => {
                let threads = match_any(names.iter().map(|name| match_key(Key::Thread, name)));
                answer.threads = search
                    .list_latest(vec![threads, match_key(Key::Kind, "thread")], names.len())?;
            }
            Query::GetMessages(messages) => {
                let (mut queue, mut visited) = (messages.clone(), FxHashSet::default());
                while let Some((thread, id)) = queue.pop() {
                    let conditions =
                        vec![match_key(Key::Thread, &thread), match_key(Key::Message, id)];
                    if visited.insert((thread.clone(), id))
                        && visited.len() <= MAX_MESSAGE_COUNT
                        && let Some(message) =
                            search.list_latest::<MessageRecord>(conditions, 1)?.pop()
                    {
                        queue.extend(message.parent.map(|parent| (thread, parent)));
                        answer.messages.push(message);
                    }
                }
            }
            Query::FindFiles {
                project,
                path,
                content_hash,
                fingerprints,
                until_ms,
            } => {
                let similarity = search.match_similar_files(path, *content_hash, fingerprints)?;
                (answer.files, answer.commits) = search.list_best_files(
                    vec![similarity, match_key(Key::Project, project)],
                    *until_ms,
                )?;
            }
        }
        Ok(answer)
    }
}

/// Reduces `prompt` to an excerpt that starts at the first line with one of `words`.
fn cut_excerpt(prompt: &mut MessageRecord, words: &BTreeSet<String>) {
    if prompt.text.len() > MAX_EXCERPT_BYTES {
        let index = prompt
            .text
            .lines()
            .position(|line| !list_words(line).is_disjoint(words));
        let text = String::from_iter(prompt.text.split_inclusive('\n').skip(index.unwrap_or(0)));
        prompt.text = text[..text.floor_char_boundary(MAX_EXCERPT_BYTES)].to_owned();
        prompt.truncated = true;
    }
}

struct Search<'a> {
    searcher: Searcher,
    scope: &'a Scope,
}

impl Search<'_> {
    /// Every query goes through here, which restricts it to its scope.
    fn collect_matches<C: Collector>(
        &self,
        mut conditions: Vec<Condition>,
        collector: C,
    ) -> Result<C::Fruit> {
        let Scope { identity, shards } = self.scope;
        if !identity.has_role(ALL_PROJECTS, AccessRole::Read) {
            conditions.push(match_any(
                identity
                    .roles
                    .keys()
                    .map(|project| match_key(Key::Project, project)),
            ));
        }
        let shards = Arc::new(FxHashSet::from_iter(
            shards.iter().map(|&shard| u64::from(shard)),
        ));
        let collector = FilterCollector::new(
            "shard".into(),
            move |shard: u64| shards.contains(&shard),
            collector,
        );
        Ok(self
            .searcher
            .search(&BooleanQuery::intersection(conditions), &collector)?)
    }

    fn list_latest<T: DeserializeOwned>(
        &self,
        conditions: Vec<Condition>,
        limit: usize,
    ) -> Result<Vec<T>> {
        let collector = TopDocs::with_limit(limit.clamp(1, MAX_RESULT_COUNT))
            .order_by_u64_field("end_time", Order::Desc);
        let matches = self.collect_matches(conditions, collector)?;
        matches
            .into_iter()
            .map(|(_, address)| read_record(&self.searcher, address))
            .collect()
    }

    /// Common lines only rank the matches, unless the file has no others.
    fn match_similar_files(
        &self,
        path: &str,
        content_hash: u64,
        fingerprints: &[u64],
    ) -> Result<Condition> {
        let match_lines =
            |lines: &[u64]| match_any(lines.iter().map(|line| match_key(Key::Fingerprint, line)));
        let mut rare_lines = Vec::new();
        for &line in fingerprints {
            let file_count = self
                .searcher
                .doc_freq(&Key::Fingerprint.create_term(line))?;
            rare_lines.extend(
                (1..=MAX_RARE_LINE_FILE_COUNT)
                    .contains(&file_count)
                    .then_some(line),
            );
        }
        let lines = match rare_lines.is_empty() {
            true => Box::new(BooleanQuery::intersection(vec![
                match_key(Key::FilePath, path),
                match_lines(fingerprints),
            ])),
            false => match_lines(&rare_lines),
        };
        let content = ConstScoreQuery::new(match_key(Key::ContentHash, content_hash), 1e5);
        Ok(Box::new(BooleanQuery::new(vec![
            (Occur::Must, match_any([lines, Box::new(content)])),
            (Occur::Should, match_lines(fingerprints)),
            (
                Occur::Should,
                Box::new(ConstScoreQuery::new(match_key(Key::FilePath, path), 1e4)),
            ),
        ])))
    }

    fn list_best_files(
        &self,
        conditions: Vec<Condition>,
        until_ms: u64,
    ) -> Result<(Vec<FileRecord>, Vec<VersionCommits>)> {
        let (mut files, mut version_counts, mut line_count) = (Vec::new(), FxHashMap::default(), 0);
        for (_, address) in self.collect_matches(
            conditions,
            FilterCollector::new(
                "start_time".into(),
                move |time_ms: u64| time_ms <= until_ms,
                TopDocs::with_limit(MAX_EXAMINED_FILE_COUNT).order_by_score(),
            ),
        )? {
            let (file, commits, shortenings, imported_spans): (FileRecord, VersionCommits, _, _) =
                read_record(&self.searcher, address)?;
            let file = FileRecord {
                shortenings,
                imported_spans,
                ..file
            };
            let version_count = version_counts
                .entry((file.thread.clone(), file.path.clone()))
                .or_insert(0);
            *version_count += 1;
            if *version_count <= MAX_VERSION_COUNT {
                line_count += file.lines.len();
                files.push((file, commits));
            }
            if files.len() == MAX_FILE_COUNT || line_count > MAX_LINE_COUNT {
                break;
            }
        }
        Ok(files.into_iter().unzip())
    }
}
