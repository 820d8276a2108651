//! Shows the holds of open files as diagnostics. It has its own thread, so that reading the store does not
//! delay the evidence of a save.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_worktree::{Error, HeldLines, Layout, Result, Worktree};
use lsp_server::Notification;
use lsp_types::DiagnosticSeverity;
use serde_json::json;

/// How often the notice of the directory's own holds is read.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often the store is read while a file has a diagnostic, whose hold another directory may end.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

enum Update {
    /// The file with this URI and path was opened or saved.
    Refresh(String, PathBuf),
    Close(String),
}

pub struct Diagnostics {
    sender: Sender<Update>,
    thread: JoinHandle<()>,
}

#[derive(Default)]
struct OpenFile {
    path: PathBuf,
    notice: Option<Vec<u8>>,
    published: Vec<HeldLines>,
    /// `None` if the store must be read now.
    refresh_time: Option<Instant>,
}

impl Diagnostics {
    pub fn start(publish: impl Fn(Notification) + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || follow_files(&receiver, publish));
        Self { sender, thread }
    }

    pub fn refresh_file(&self, uri: &str, path: &Path) {
        (self
            .sender
            .send(Update::Refresh(uri.to_owned(), path.to_owned())))
        .ok();
    }

    pub fn close_file(&self, uri: &str) {
        self.sender.send(Update::Close(uri.to_owned())).ok();
    }

    pub fn stop(self) {
        drop(self.sender);
        self.thread.join().expect("the thread does not panic");
    }
}

impl OpenFile {
    /// Returns the file's held lines, or `None` if they need not be read again.
    fn poll_holds(&mut self) -> Result<Option<Vec<HeldLines>>> {
        let is_due = self
            .refresh_time
            .is_none_or(|time| !self.published.is_empty() && time.elapsed() >= REFRESH_INTERVAL);
        let directory = self.path.ancestors().find(|path| path.is_dir());
        let layout = match Layout::discover(directory.unwrap_or(&self.path)) {
            Err(Error::NotInitialized(_)) => return Ok(Some(Vec::new())),
            result => result?,
        };
        let notice = layout.read_hold_notice()?;
        if !is_due && notice == self.notice {
            return Ok(None);
        }
        (self.notice, self.refresh_time) = (notice, Some(Instant::now()));
        let path = layout.get_thread_path(&self.path)?;
        (Worktree::open_for_reading(layout)?.list_held_lines(&path)).map(Some)
    }
}

fn create_notification(uri: &str, hunks: &[HeldLines]) -> Notification {
    let diagnostics = hunks.iter().map(|hunk| {
        let [start, end] =
            [hunk.lines.start, hunk.lines.end].map(|line| json!({ "line": line, "character": 0 }));
        json!({
            "range": { "start": start, "end": end },
            "severity": match hunk.is_own {
                true => DiagnosticSeverity::WARNING,
                false => DiagnosticSeverity::INFORMATION,
            },
            "source": "cdg",
            "message": hunk.message,
        })
    });
    let parameters = json!({ "uri": uri, "diagnostics": Vec::from_iter(diagnostics) });
    Notification::new("textDocument/publishDiagnostics".into(), parameters)
}

fn follow_files(receiver: &Receiver<Update>, publish: impl Fn(Notification)) {
    let mut files = HashMap::<String, OpenFile>::new();
    loop {
        match receiver.recv_timeout(POLL_INTERVAL) {
            Ok(Update::Refresh(uri, path)) => {
                let file = files.entry(uri).or_default();
                (file.path, file.refresh_time) = (path, None);
            }
            Ok(Update::Close(uri)) => {
                if (files.remove(&uri)).is_some_and(|file| !file.published.is_empty()) {
                    publish(create_notification(&uri, &[]));
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        for (uri, file) in &mut files {
            let is_requested = file.refresh_time.is_none();
            match file.poll_holds() {
                Ok(Some(hunks)) if hunks != file.published => {
                    publish(create_notification(uri, &hunks));
                    file.published = hunks;
                }
                Err(error) if is_requested => {
                    file.refresh_time = Some(Instant::now());
                    let path = file.path.display();
                    eprintln!("cannot list the holds of {path}: {}", error.format_chain());
                }
                _ => {}
            }
        }
    }
}
