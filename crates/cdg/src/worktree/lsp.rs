//! `cdg lsp`: a language server that shows blame on hover and holds as diagnostics, and reports what a person types.

use std::collections::HashMap;
use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cdg_api::messages::truncate_text;
use cdg_worktree::EditorBuffer;
use lsp_server::{Connection, ErrorCode, Message, Notification, Request, Response};
use lsp_types::{Position, TextDocumentContentChangeEvent};
use serde::Deserialize;
use serde_json::{Value, json};

use super::lsp_diagnostics::Diagnostics;

const HOVER_METHOD: &str = "textDocument/hover";
const WILL_SAVE_METHOD: &str = "textDocument/willSaveWaitUntil";
const MAX_MESSAGE_LENGTH: usize = 600;

struct Server {
    connection: Connection,
    editor: String,
    /// Read at startup: after an upgrade, `current_exe` names a deleted file.
    executable: PathBuf,
    buffers: HashMap<PathBuf, EditorBuffer>,
    diagnostics: Diagnostics,
}

pub fn run_language_server() -> Result<()> {
    let executable = std::env::current_exe()?;
    let (connection, Connection { sender, receiver }) = Connection::memory();
    let reader = std::thread::spawn(move || -> Result<()> {
        while let Some(message) = read_message(&mut io::stdin().lock())? {
            let is_exit = matches!(&message, Message::Notification(notification) if notification.method == "exit");
            if sender.send(message).is_err() || is_exit {
                break;
            }
        }
        Ok(())
    });
    let writer = std::thread::spawn(move || {
        receiver
            .iter()
            .try_for_each(|message| message.write(&mut io::stdout().lock()))
    });
    // `willSave` makes a client send its delayed changes before it writes the file. With
    // `willSaveWaitUntil` it also waits until they are handled, so the disk still has the old text.
    let parameters = connection.initialize(json!({
        "hoverProvider": true,
        "textDocumentSync": {"openClose": true, "change": lsp_types::TextDocumentSyncKind::INCREMENTAL, "willSave": true, "willSaveWaitUntil": true, "save": true},
    }))?;
    let editor = parameters["clientInfo"]["name"]
        .as_str()
        .unwrap_or("an editor")
        .to_owned();
    let sender = connection.sender.clone();
    let mut server = Server {
        diagnostics: Diagnostics::start(move |notification| drop(sender.send(notification.into()))),
        connection,
        editor,
        executable,
        buffers: HashMap::new(),
    };
    while let Ok(message) = server.connection.receiver.recv() {
        match message {
            Message::Request(request) if server.connection.handle_shutdown(&request)? => break,
            Message::Request(request) if request.method == WILL_SAVE_METHOD => {
                let response = Response::new_ok(request.id, json!([]));
                server.connection.sender.send(response.into())?;
            }
            Message::Request(request) => {
                let code = if request.method == HOVER_METHOD {
                    ErrorCode::InvalidParams
                } else {
                    ErrorCode::MethodNotFound
                };
                if let Err(error) = server.start_hover(&request) {
                    server.connection.sender.send(
                        Response::new_err(request.id, code as i32, format!("{error:#}")).into(),
                    )?;
                }
            }
            Message::Notification(notification) => {
                if let Err(error) = server.handle_notification(notification) {
                    let parameters = json!({"type": lsp_types::MessageType::WARNING, "message": format!("{error:#}")});
                    server
                        .connection
                        .sender
                        .send(Notification::new("window/logMessage".into(), parameters).into())?;
                }
            }
            Message::Response(_) => {}
        }
    }
    server.diagnostics.stop();
    drop((server.connection, server.buffers));
    writer.join().expect("the writer thread does not panic")?;
    reader.join().expect("the reader thread does not panic")
}

/// Unlike `Message::read`, accepts invalid UTF-8, which an editor copies from a file's bytes.
fn read_message(input: &mut impl BufRead) -> Result<Option<Message>> {
    let mut length = None;
    loop {
        let mut header = String::new();
        if input.read_line(&mut header)? == 0 {
            return Ok(None);
        }
        match header.split_once(':') {
            Some((name, value)) if name.eq_ignore_ascii_case("Content-Length") => {
                length = Some(value.trim().parse().context("invalid Content-Length")?);
            }
            Some(_) => {}
            None => break,
        }
    }
    let mut body = Vec::new();
    input
        .take(length.context("a message has no Content-Length")?)
        .read_to_end(&mut body)?;
    let parse_body = |body: &[u8]| serde_json::from_str(&String::from_utf8_lossy(body));
    let repair_body = |_| parse_body(&cdg_worktree::replace_lone_surrogates(&body));
    Ok(Some(parse_body(&body).or_else(repair_body)?))
}

/// `lsp_types::Uri` refuses characters such as `[`, which some editors do not escape.
fn parse_document_path(parameters: &Value) -> Option<PathBuf> {
    let path = parameters["textDocument"]["uri"]
        .as_str()?
        .strip_prefix("file://")?;
    Some(
        percent_encoding::percent_decode_str(path)
            .decode_utf8()
            .ok()?
            .as_ref()
            .into(),
    )
}

/// Returns the byte offset of `position`, which counts UTF-16 code units and may be past an end.
fn find_offset(text: &str, position: Position) -> usize {
    let start: usize = text
        .split_inclusive('\n')
        .take(position.line as usize)
        .map(str::len)
        .sum();
    let mut unit_count = 0;
    let characters = text[start..]
        .lines()
        .next()
        .unwrap_or_default()
        .chars()
        .take_while(|character| {
            unit_count += character.len_utf16();
            unit_count <= position.character as usize
        });
    start + characters.map(char::len_utf8).sum::<usize>()
}

impl Server {
    fn handle_notification(&mut self, Notification { method, params }: Notification) -> Result<()> {
        let Some(path) = parse_document_path(&params) else {
            return Ok(());
        };
        let uri = params["textDocument"]["uri"].as_str().unwrap_or_default();
        match (method.as_str(), self.buffers.get_mut(&path)) {
            ("textDocument/didOpen", _) => {
                let text = params["textDocument"]["text"]
                    .as_str()
                    .context("didOpen has no text")?;
                let buffer = EditorBuffer::open(&path, &self.editor, text);
                self.diagnostics.refresh_file(uri, buffer.get_path());
                self.buffers.insert(path, buffer);
            }
            ("textDocument/didChange", Some(buffer)) => {
                for change in
                    Vec::<TextDocumentContentChangeEvent>::deserialize(&params["contentChanges"])?
                {
                    let text = buffer.get_text();
                    let range = change.range.map_or(0..text.len(), |range| {
                        find_offset(text, range.start)..find_offset(text, range.end)
                    });
                    ensure!(
                        range.start <= range.end,
                        "a change of {path:?} ends before its start"
                    );
                    buffer.replace_range(range, &change.text);
                }
                buffer.finish_changes()?;
            }
            ("textDocument/didSave", Some(buffer)) => {
                buffer.record_save()?;
                self.diagnostics.refresh_file(uri, buffer.get_path());
            }
            ("textDocument/didClose", _) => {
                self.buffers.remove(&path);
                self.diagnostics.close_file(uri);
            }
            _ => {}
        }
        Ok(())
    }

    /// Answers on another thread, so that a slow cluster does not delay the evidence of a save.
    fn start_hover(&self, request: &Request) -> Result<()> {
        ensure!(
            request.method == HOVER_METHOD,
            "unknown method {:?}",
            request.method
        );
        let position = serde_json::from_value(request.params["position"].clone())?;
        let location = parse_document_path(&request.params).and_then(|path| {
            let buffer = self.buffers.get(&path)?;
            let prefix = buffer.get_saved_prefix(find_offset(buffer.get_text(), position))?;
            // The columns of blame do not count a byte-order mark.
            let prefix = prefix.strip_prefix('\u{feff}').unwrap_or(prefix);
            let (index, line) = prefix.split('\n').enumerate().last()?;
            Some((
                buffer.get_path().to_owned(),
                buffer.find_disk_line(index)? + 1,
                line.chars().count() + 1,
            ))
        });
        let (id, sender) = (request.id.clone(), self.connection.sender.clone());
        let executable = self.executable.clone();
        std::thread::spawn(move || {
            let blame = location.and_then(|(path, line, column)| {
                run_blame(&executable, &path, line, column)
                    .inspect_err(|error| eprintln!("{error:#}"))
                    .ok()
            });
            let hover = blame
                .as_ref()
                .and_then(format_hover)
                .map(|text| json!({"contents": {"kind": "markdown", "value": text}}));
            sender.send(Response::new_ok(id, hover).into()).ok();
        });
        Ok(())
    }
}

fn run_blame(executable: &Path, path: &Path, line: usize, column: usize) -> Result<Value> {
    let mut command = Command::new(executable);
    command.args([
        "blame",
        "--json",
        &format!("{}:{line}:{column}", path.display()),
    ]);
    let output = command
        .current_dir(path.parent().context("the file has no directory")?)
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Users' text appears only in code blocks, so that it stays text.
fn format_hover(blame: &Value) -> Option<String> {
    let get_text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let Some(link) = blame["link"].as_str() else {
        let candidates = Vec::from_iter(
            blame["candidates"]
                .as_array()?
                .iter()
                .filter_map(format_hover),
        );
        return (!candidates.is_empty()).then(|| {
            format!(
                "These candidates fit equally well:\n\n{}",
                candidates.join("\n\n")
            )
        });
    };
    let [author, thread, certainty] =
        ["author", "thread", "certainty"].map(|name| get_text(&blame[name]));
    let relay = blame["relayed_by"]
        .as_str()
        .map(|user| format!(" (relayed by {user})"));
    let mut text = format!(
        "{author}{} in {thread} ({certainty} cause)",
        relay.unwrap_or_default()
    );
    // The prompt, and then the call.
    let mut messages = blame["messages"].as_array()?.iter();
    for message in [messages.next_back(), messages.next()]
        .into_iter()
        .flatten()
    {
        text += &format!(
            "\n\n{}: {}",
            get_text(&message["role"]),
            truncate_text(&get_text(&message["text"]), MAX_MESSAGE_LENGTH)
        );
    }
    for candidate in blame["candidates"].as_array().into_iter().flatten() {
        let call = get_text(&candidate["text"]);
        text += &format!(
            "\n\ncandidate: {}",
            truncate_text(&call, MAX_MESSAGE_LENGTH)
        );
    }
    let longest_run = text.split(|character| character != '`').map(str::len).max();
    let fence = "`".repeat(longest_run.unwrap_or(0).max(2) + 1);
    Some(format!(
        "{fence}text\n{text}\n{fence}\n\n[Open the conversation]({link})"
    ))
}
