//! The calls that `cdg-bench commands` times, each with the answer of the reference document.
//!
//! In a request or an expected answer, `{n}` stands for the number of the repetition.

use anyhow::{Context, Result};
use cdg_core::{BlameSpan, Document, HistoryFilter, MAIN_BRANCH, MemorySource, Message, Unit};
use cdg_graph::{DeltaId, Frontier};
use serde_json::{Value, json};

use super::runner::{Cell, THREAD, abridge_value};

const PAGE_LENGTH: usize = 10;
const MAX_BLAMED_FILE_LENGTH: u32 = 100_000;
const MAX_VIEWER_CHAIN_LENGTH: usize = 12;
/// These commands read no thread. `rpc` and `web` have the cells of their methods, and `mcp` calls
/// the functions of other commands.
pub const UNTIMED_COMMANDS: [&str; 17] = [
    "audit",
    "cache",
    "cluster",
    "delete",
    "demo",
    "help",
    "mcp",
    "resume",
    "retention",
    "revert",
    "review",
    "rpc",
    "serve",
    "sign-on",
    "token",
    "usage",
    "web",
];

/// A history's head, its largest file, and the character in the middle of that file.
pub struct Subject {
    document: Document<MemorySource>,
    head: Frontier,
    paths: Vec<String>,
    path: String,
    /// The largest file of at most [`MAX_BLAMED_FILE_LENGTH`], or else the smallest.
    blamed_path: String,
    text: String,
    character: BlameSpan,
    /// The cause of the character, then its parents.
    chain: Vec<Message>,
    hash: String,
}

impl Subject {
    pub fn new(mut document: Document<MemorySource>) -> Result<Self> {
        let head = document.get_head(MAIN_BRANCH)?;
        let lengths = document.map_files(&head, |reader| {
            Ok((reader.get_length()?, reader.get_entry().path.to_string()))
        })?;
        let (length, path) = lengths
            .iter()
            .max()
            .context("the history has no file")?
            .clone();
        let character =
            document.blame_file(&head, &path, (length / 2).into(), Some(1), Unit::Scalar)?[0];
        let blamed_file = lengths.iter().min_by_key(|(length, _)| {
            (
                *length > MAX_BLAMED_FILE_LENGTH,
                length.abs_diff(MAX_BLAMED_FILE_LENGTH),
            )
        });
        Ok(Self {
            blamed_path: blamed_file.map_or(&path, |(_, path)| path).clone(),
            paths: lengths.into_iter().map(|(_, path)| path).collect(),
            text: document.read_file(&head, &path)?,
            chain: document.list_message_chain(character.message)?,
            hash: document.compute_state_hash(&head)?.to_string(),
            document,
            head,
            path,
            character,
        })
    }

    pub fn get_delta_count(&self) -> u64 {
        self.document.get_graph().get_delta_count()
    }

    fn get_prompt(&self) -> DeltaId {
        self.chain[self.chain.len() - 1].message
    }

    fn list_first_comments(&mut self) -> Result<Vec<cdg_core::Comment>> {
        Ok(self.document.list_comment_page(
            &self.head,
            &[],
            None,
            None,
            Some(PAGE_LENGTH),
            Unit::Scalar,
        )?)
    }

    /// Returns the `fields` of each conflict of the first page.
    fn list_first_conflicts(&mut self, fields: &[&str]) -> Result<Value> {
        let conflicts =
            self.document
                .list_conflicts(&self.head, None, Some(PAGE_LENGTH), Unit::Scalar)?;
        let select_fields = |conflict| {
            Value::from_iter(
                fields
                    .iter()
                    .map(|&field| (field, json!(conflict)[field].take())),
            )
        };
        Ok(conflicts.iter().map(select_fields).collect())
    }

    /// Returns the path and the text of the file when the character had just been written.
    fn read_old_file(&mut self) -> Result<(String, String)> {
        let file = self
            .document
            .find_file(&self.head, &self.path)?
            .map(|entry| entry.file);
        let entries = self.document.list_files(&[self.character.delta])?;
        let entry = entries.iter().find(|entry| Some(entry.file) == file);
        let path = entry
            .context("the file is missing at its own edit")?
            .path
            .to_string();
        let text = self.document.read_file(&[self.character.delta], &path)?;
        Ok((path, text))
    }

    pub fn list_rpc_reads(&mut self) -> Result<Vec<Cell>> {
        let conflicts =
            self.list_first_conflicts(&["kind", "path", "messages", "offset", "length"])?;
        let (comments, (old_path, old_text)) = (self.list_first_comments()?, self.read_old_file()?);
        let Self {
            document,
            head,
            path,
            text,
            character,
            ..
        } = self;
        let limit = PAGE_LENGTH;
        let files = document.map_files(head, |reader| {
            Ok((
                reader.get_entry().path.to_string(),
                abridge_value(reader.read_text()?.into()),
            ))
        })?;
        let message = character.message;
        let cells = [
            ("get_status", json!({}), json!({"version": head})),
            (
                "list_conflicts",
                json!({"limit": limit}),
                json!({"conflicts": conflicts}),
            ),
            (
                "list_conflicts with details",
                json!({"limit": limit, "details": true}),
                json!({"conflicts": conflicts}),
            ),
            (
                "list_comments",
                json!({"limit": limit}),
                json!({"comments": comments}),
            ),
            (
                "list_messages",
                json!({"limit": limit}),
                json!({"messages": document.list_messages(head, None, Some(limit))?}),
            ),
            (
                "get_message",
                json!({"message": message}),
                json!(self.chain[0]),
            ),
            ("list_files", json!({}), json!({"paths": self.paths})),
            (
                "list_branches",
                json!({}),
                json!({"branches": document.list_branches()}),
            ),
            (
                "stat_file",
                json!({"path": path}),
                json!({"length": text.chars().count()}),
            ),
            ("read_file", json!({"path": path}), json!({"text": text})),
            (
                "read_file in the past",
                json!({"path": old_path, "version": [character.delta]}),
                json!({"text": old_text}),
            ),
            (
                "read_files",
                json!({}),
                json!({"files": Value::from_iter(files)}),
            ),
            (
                "blame_file",
                json!({"path": path, "offset": character.offset, "length": 1}),
                json!({"spans": [character]}),
            ),
            (
                "list_changes",
                json!({"message": message}),
                json!({"spans": document.list_changes(head, message, Unit::Scalar)?}),
            ),
            ("get_state_hash", json!({}), json!({"hash": self.hash})),
            ("sync", json!({}), json!({"downloaded_count": 0})),
        ];
        let plain_cells = [
            "rotate_actor",
            "connect",
            "disconnect",
            "subscribe",
            "unsubscribe",
        ]
        .map(|name| (name, json!({}), json!({})));
        Ok(cells
            .into_iter()
            .chain(plain_cells)
            .map(|(name, request, expected)| Cell::new(name, request, expected))
            .collect())
    }

    /// A write that returns only its version is verified by the cell after it.
    pub fn list_rpc_writes(&self) -> Vec<Cell> {
        let (
            Self {
                head,
                path,
                character,
                ..
            },
            length,
        ) = (self, self.text.chars().count());
        let splices = json!([[character.offset, 0, "edit {n}\n"]]);
        let cells = [
            (
                "append_message",
                json!({"role": "user", "text": "Hello", "external_id": "bench-{n}"}),
                json!({"created": true}),
            ),
            (
                "extend_message",
                json!({"message": character.message, "text": "."}),
                json!({}),
            ),
            (
                "create_file",
                json!({"path": "new-{n}", "text": "text"}),
                json!({}),
            ),
            (
                "rename_file",
                json!({"path": "new-{n}", "to": "renamed-{n}"}),
                json!({}),
            ),
            ("remove_file", json!({"path": "renamed-{n}"}), json!({})),
            (
                "add_comment",
                json!({"path": path, "offset": character.offset, "length": 1, "text": "Why?"}),
                json!({}),
            ),
            (
                "create_branch",
                json!({"branch": "bench-{n}", "version": head, "switch": false}),
                json!({}),
            ),
            ("switch_branch", json!({"branch": "bench-{n}"}), json!({})),
            (
                "edit_file",
                json!({"path": path, "splices": splices, "branch": "bench-{n}"}),
                json!({"length": length + 7}),
            ),
            ("merge_branch", json!({"branch": "bench-{n}"}), json!({})),
            (
                "stat_file after the merges",
                json!({"path": path}),
                json!({"length": length + 3 * 7}),
            ),
            (
                "list_conflicts after an edit",
                json!({"path": path, "limit": 1}),
                json!({"conflicts": [{"path": path}]}),
            ),
            ("resolve_conflicts", json!({"path": path}), json!({})),
            (
                "list_conflicts of a resolved file",
                json!({"path": path}),
                json!({"conflicts": []}),
            ),
        ];
        cells
            .map(|(name, request, expected)| Cell::new(name, request, expected))
            .into()
    }

    pub fn list_viewer_queries(&mut self) -> Result<Vec<Cell>> {
        let (conflicts, prompt) = (
            self.list_first_conflicts(&["kind", "path"])?,
            self.get_prompt(),
        );
        let comments = Value::from_iter(
            self.list_first_comments()?
                .iter()
                .map(|comment| json!({"text": comment.text})),
        );
        let Self {
            document,
            head,
            path,
            text,
            ..
        } = self;
        let limit = PAGE_LENGTH;
        let BlameSpan {
            offset,
            delta,
            message,
            ..
        } = self.character;
        let trace = document.trace_character(head, path, offset)?;
        let (file, character) = (
            trace.file.to_string(),
            format!("{delta}.{}", trace.character.offset),
        );
        let (root, descendants) = self.chain.split_last().context("the chain is empty")?;
        let chain = descendants
            .iter()
            .take(MAX_VIEWER_CHAIN_LENGTH - 1)
            .chain([root]);
        let chain = json!({"messages": Value::from_iter(chain.map(|item| json!({"message": item.message, "time": item.time})))});
        let origin =
            json!({"offset": offset, "origin": {"delta": delta, "cause": {"chain": chain}}});
        let recent = document.list_recent_message_ids(head, None, limit)?;
        let frontier = document.get_graph().get_frontier();
        let markers =
            document.list_recent_history(&frontier, HistoryFilter::ForksAndMerges, None, limit)?;
        let changes = document
            .list_changes(head, message, Unit::Scalar)?
            .into_iter()
            .filter(|span| *span.path == **path);
        let ranges = Value::from_iter(
            changes.map(|span| json!({"offset": span.offset, "length": span.length})),
        );
        let cells = [
            (
                "get_status",
                json!({"branch": MAIN_BRANCH}),
                json!({"head": head}),
            ),
            (
                "find_branch",
                json!({"version": [], "message": message}),
                json!(document.get_run_structure(delta)?.branch),
            ),
            (
                "list_files",
                json!({"filter": "", "limit": 1}),
                json!({"items": [{"path": self.paths[0]}]}),
            ),
            ("read_file", json!({"path": path}), json!({"text": text})),
            (
                "trace_range",
                json!({"path": path, "offset": offset, "length": 1}),
                origin.clone(),
            ),
            (
                "trace_character",
                json!({"file": file, "character": character}),
                origin,
            ),
            (
                "get_cause",
                json!({"delta": delta}),
                json!({"chain": chain}),
            ),
            (
                "list_messages",
                json!({"before_count": limit, "after_count": 0}),
                json!({"messages": Value::from_iter(recent.iter().rev().map(|id| json!({"message": id})))}),
            ),
            (
                "get_message",
                json!({"message": message}),
                json!({"text": self.chain[0].text}),
            ),
            ("get_chain", json!({"message": message}), chain),
            (
                "list_changes",
                json!({"message": prompt, "limit": 1}),
                json!({"items": [{"certainty": "exact"}]}),
            ),
            (
                "list_changed_ranges",
                json!({"path": path, "message": message, "has_descendants": false}),
                ranges,
            ),
            (
                "list_annotated_ranges",
                json!({"path": path}),
                json!({"comments": document.list_comments(head, Some(path), Unit::Scalar)?}),
            ),
            (
                "list_comments",
                json!({"limit": limit}),
                json!({"items": comments}),
            ),
            (
                "list_conflicts",
                json!({"limit": limit}),
                json!({"items": conflicts}),
            ),
            // No benchmark history has a working directory that holds a change.
            (
                "list_holds",
                json!({"branch": "main", "limit": limit}),
                json!({"count": 0}),
            ),
            (
                "get_history_step",
                json!({"head": head}),
                json!({"step": {"delta": document.list_recent_history(head, HistoryFilter::All, None, 1)?[0]}}),
            ),
            (
                "list_markers",
                json!({"limit": limit}),
                json!({"items": Value::from_iter(markers.iter().map(|id| json!({"delta": id})))}),
            ),
        ];
        let cells = cells.map(|(name, mut request, expected)| {
            (request["thread"], request["method"]) = (THREAD.into(), name.into());
            if request["version"].is_null() {
                request["version"] = json!(head);
            }
            Cell::new(name, request, expected)
        });
        Ok(cells.into())
    }

    /// A request has the `arguments`, and optionally the standard `input`, a sibling `directory` and a `new_file` to create first.
    ///
    /// Output that is not JSON must contain the expected string.
    pub fn list_commands(&mut self, checkout: &std::path::Path) -> Result<Vec<Cell>> {
        let (conflicts, prompt) = (
            self.list_first_conflicts(&["kind", "path", "messages", "offset"])?,
            self.get_prompt(),
        );
        let (mut comments, (old_path, old_text)) =
            (self.list_first_comments()?, self.read_old_file()?);
        comments.sort_by_key(|comment| (comment.path.clone(), comment.offset));
        let comments = Value::from_iter(
            comments
                .iter()
                .map(|comment| json!({"comment": comment.comment, "offset": comment.offset})),
        );
        let Self {
            document,
            head,
            path,
            text,
            ..
        } = self;
        let BlameSpan { offset, delta, .. } = self.character;
        let prefix = String::from_iter(text.chars().take(offset as usize));
        let (line, start) = prefix.split('\n').enumerate().last().unwrap_or_default();
        let location = format!("{path}:{}:{}", line + 1, start.chars().count() + 1);
        let recent = document.list_recent_message_ids(head, None, PAGE_LENGTH)?;
        let (head_cause, ..) = document.get_cause(head[head.len() - 1])?;
        let blamed_text = document.read_file(head, &self.blamed_path)?;
        let blamed_lines = Value::from_iter(
            blamed_text
                .split_inclusive('\n')
                .map(|line| json!({"length": line.chars().count()})),
        );
        let secret = "text-that-no-history-has";
        let cells = [
            (
                "status",
                "",
                json!({"version": head, "conflicted_paths": document.list_conflicted_paths(head, |_| true)?}),
            ),
            (
                "log -n 10",
                "",
                json!({"messages": document.select_messages(head, &recent)?}),
            ),
            (
                "log -n 1 of a file",
                &format!("log -n 1 {path}"),
                json!({"messages": [{"paths": [path]}]}),
            ),
            (
                "show",
                "",
                json!({"messages": document.list_message_chain(head_cause)?}),
            ),
            (
                "show a prompt",
                &format!("show {prompt}"),
                json!({"messages": [{"message": prompt}]}),
            ),
            (
                "show a file",
                &format!("show {delta}:{old_path}"),
                json!({"text": old_text}),
            ),
            (
                "blame a character",
                &format!("blame {location}"),
                json!({"delta": delta, "messages": self.chain}),
            ),
            (
                "blame a file",
                &format!("blame {}", self.blamed_path),
                json!({"lines": blamed_lines}),
            ),
            ("conflicts -n 10", "", json!({"conflicts": conflicts})),
            ("comment -n 10", "", json!({"comments": comments})),
            (
                "diff one delta",
                &format!("diff {delta}^ {delta}"),
                json!({"files": [{"path": old_path}]}),
            ),
            ("sync", "", json!({"downloaded_count": 0})),
            ("watch --idle-timeout 1", "", json!("\"started\"")),
            (
                "verify",
                "",
                json!({"has_state_mismatch": false, "damaged_snapshot_count": 0}),
            ),
            ("export agent-trace", "", json!({"version": "0.1.0"})),
            (
                "comment on a line",
                &format!("comment {location} -m {secret}"),
                json!({}),
            ),
            (
                "redact --dry-run",
                &format!("redact --dry-run --thread-only --text {secret}"),
                json!({}),
            ),
            ("add --reset-ignore-rules", "", json!({"paths": []})),
            ("fork", "fork ../fork-{n}", json!({"branch": "fork-{n}"})),
            ("merge", "merge fork-{n}", json!({"paths": ["new-{n}"]})),
            ("resolve", &format!("resolve {path}"), json!({})),
            // The export refuses a version with conflicts.
            ("resolve all files", "resolve .", json!({"holds": []})),
            (
                "export git",
                "export git --repository ../repository -b export-{n}",
                json!({"branch": "export-{n}"}),
            ),
            (
                "restore",
                &format!("restore --source {delta} {old_path}"),
                json!({"blocked_files": []}),
            ),
            ("switch", "switch fork-{n}", json!({"branch": "fork-{n}"})),
            (
                "run",
                &format!("run --cause {} -- echo ran", self.chain[0].message),
                json!("ran"),
            ),
            ("hook install", "", json!({})),
            ("hook uninstall", "", json!({})),
            ("hook claude", "", json!("")),
            ("hook codex", "", json!("")),
            ("hook copilot", "", json!("")),
            ("hook gemini", "", json!("")),
            ("hook opencode", "", json!("")),
            ("hook generic", "", json!("")),
            ("threads", "", json!({"threads": [{"name": THREAD}]})),
            (
                "search",
                &format!("search {secret}"),
                json!({"prompts": []}),
            ),
            ("backup", "backup ../backup", json!({})),
            (
                "init",
                "init --thread bench/other-{n}",
                json!({"thread": "bench/other-{n}"}),
            ),
            ("login", "", json!({})),
            ("enable", "", json!({})),
            ("disable", "", json!({})),
        ];
        let mut cells = Vec::from(cells.map(|(name, arguments, expected)| {
            let arguments = if arguments.is_empty() { name } else { arguments };
            let mut cell = Cell::new(name, json!({"arguments": format!("{arguments} --json")}), expected);
            match name {
                "merge" => cell.request["new_file"] = "../fork-{n}/new-{n}".into(),
                "init" | "enable" | "disable" => cell.request["directory"] = "repository".into(),
                "hook claude" | "hook codex" => {
                    let payload = json!({"hook_event_name": "UserPromptSubmit", "session_id": name, "cwd": checkout, "prompt": "Hello"});
                    cell.request["input"] = payload.to_string().into()
                }
                "hook copilot" => {
                    let payload = json!({"sessionId": name, "cwd": checkout, "prompt": "Hello"});
                    cell.request["input"] = payload.to_string().into();
                    cell.request["environment"] = json!({"CDG_HOOK_EVENT": "userPromptSubmitted"})
                }
                "hook gemini" => {
                    let payload = json!({"hook_event_name": "BeforeAgent", "session_id": name, "cwd": checkout, "prompt": "Hello"});
                    cell.request["input"] = payload.to_string().into()
                }
                "hook opencode" | "hook generic" => {
                    let payload = json!({"version": 1, "agent": "opencode", "session": name, "event": "prompt", "cwd": checkout, "text": "Hello"});
                    cell.request["input"] = payload.to_string().into()
                }
                _ => {}
            }
            cell
        }));
        let input = format_hover_input(
            &checkout.join(&*path),
            text,
            line,
            start.encode_utf16().count(),
        );
        cells.insert(
            1,
            Cell::new(
                "lsp hover",
                json!({"arguments": "lsp", "input": input}),
                json!("markdown"),
            ),
        );
        cells.push(Cell::new(
            "completions",
            json!({"arguments": "completions bash"}),
            json!("cdg"),
        ));
        Ok(cells)
    }
}

/// Returns the messages with which an editor opens the file at `path` and hovers over a character.
fn format_hover_input(path: &std::path::Path, text: &str, line: usize, character: usize) -> String {
    let uri = format!("file://{}", path.display());
    let position = json!({"line": line, "character": character});
    let messages = [
        json!({"id": 1, "method": "initialize", "params": {"capabilities": {}}}),
        json!({"method": "initialized", "params": {}}),
        json!({"method": "textDocument/didOpen", "params": {"textDocument": {"uri": uri, "text": text}}}),
        json!({"id": 2, "method": "textDocument/hover", "params": {"textDocument": {"uri": uri}, "position": position}}),
    ];
    let bodies = messages.map(|message| message.to_string());
    bodies
        .map(|body| format!("Content-Length: {}\r\n\r\n{body}", body.len()))
        .concat()
}
