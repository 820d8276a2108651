//! `cdg lsp`, with a scripted client and with Neovim.

use std::collections::VecDeque;
use std::io::{BufReader, Write};
use std::process::{Child, ChildStdout, Stdio};

use lsp_server::{Message, Notification, Request};
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout};

pub struct Editor {
    process: Child,
    output: BufReader<ChildStdout>,
    uri: String,
    /// The parameters of the notifications that no test has read.
    notifications: VecDeque<Value>,
}

impl Editor {
    pub fn open(checkout: &Checkout, path: &str) -> Self {
        let mut command = checkout.create_command(BINARY, "lsp");
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let (output, uri) = (
            BufReader::new(process.stdout.take().unwrap()),
            format!("file://{}/{path}", checkout.root.display()),
        );
        let mut editor = Self {
            process,
            output,
            uri,
            notifications: VecDeque::new(),
        };
        editor.send_request(
            "initialize",
            json!({"capabilities": {}, "clientInfo": {"name": "Test"}}),
        );
        editor.send_notification("initialized", json!({}));
        editor.send_notification(
            "textDocument/didOpen",
            json!({"textDocument": {"languageId": "", "text": checkout.read_file(path).trim_start_matches('\u{feff}')}}),
        );
        editor
    }

    pub fn send_notification(&mut self, method: &str, mut parameters: Value) {
        (
            parameters["textDocument"]["uri"],
            parameters["textDocument"]["version"],
        ) = (json!(self.uri), json!(1));
        Message::from(Notification::new(method.into(), parameters))
            .write(self.process.stdin.as_mut().unwrap())
            .unwrap();
    }

    pub fn send_request(&mut self, method: &str, parameters: Value) -> Value {
        Message::from(Request::new(1.into(), method.into(), parameters))
            .write(self.process.stdin.as_mut().unwrap())
            .unwrap();
        loop {
            match Message::read(&mut self.output).unwrap() {
                Some(Message::Response(response)) => return response.response_result.unwrap(),
                Some(Message::Notification(Notification { method, params }))
                    if method == "textDocument/publishDiagnostics" =>
                {
                    self.notifications.push_back(params)
                }
                message => panic!("expected a response, got {message:?}"),
            }
        }
    }

    /// Returns the next diagnostics that the server publishes.
    pub fn wait_for_diagnostics(&mut self) -> Vec<Value> {
        let probe = || {
            self.send_request("textDocument/willSaveWaitUntil", json!({}));
            self.notifications.pop_front()
        };
        let timeout = cdg_testkit::DEFAULT_TIMEOUT;
        let parameters = cdg_testkit::wait_until("diagnostics arrive", timeout, probe).unwrap();
        assert_eq!(parameters["uri"], self.uri);
        parameters["diagnostics"].as_array().unwrap().clone()
    }

    /// Edits the first line.
    fn replace_text(&mut self, start: usize, end: usize, text: &str) {
        let range =
            json!({"start": {"line": 0, "character": start}, "end": {"line": 0, "character": end}});
        self.send_notification(
            "textDocument/didChange",
            json!({"contentChanges": [{"range": range, "text": text}]}),
        );
    }

    fn get_hover(&mut self, character: usize) -> String {
        let parameters = json!({"textDocument": {"uri": self.uri}, "position": {"line": 0, "character": character}});
        self.send_request("textDocument/hover", parameters)["contents"]["value"]
            .as_str()
            .unwrap_or_default()
            .to_owned()
    }
}

impl Drop for Editor {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}

#[test]
fn keystrokes_are_exact_during_a_shell_call_and_a_reload_is_not_typing() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Write ```notes```");
    agent.run_shell("t1", "echo first > notes.txt");
    let mut editor = Editor::open(&checkout, "notes.txt");
    agent.with_shell("t2", "make").run_call(|| {
        for (start, end, text) in [
            (0, 0, "🦀"),
            (2, 2, "x"),
            (2, 3, ""),
            (2, 2, "a"),
            (3, 3, "b"),
            (4, 4, " "),
            (6, 8, ""),
            (6, 6, "ir"),
        ] {
            editor.replace_text(start, end, text);
        }
        assert_eq!(editor.get_hover(2), "");
        let hover = editor.get_hover(5);
        assert!(
            hover.starts_with("````text")
                && ["user: Write", "echo first", "](http"]
                    .iter()
                    .all(|part| hover.contains(part)),
            "{hover}"
        );
        checkout.write_file("notes.txt", "🦀ab first\n");
    });
    let [first, second, kept] =
        [2, 3, 6].map(|column| checkout.get_blame(&format!("notes.txt:1:{column}")));
    assert_eq!(
        [&first["author"], &first["certainty"], &kept["author"]],
        ["joelle", "exact", "claude"]
    );
    assert_ne!(first["delta"], second["delta"]);
    editor.send_notification("textDocument/didSave", json!({}));
    assert!(editor.get_hover(2).contains("Typed in Test by joelle."));

    agent.with_shell("t3", "make").run_call(|| {
        checkout.write_file("notes.txt", "made 🦀ab first\n");
        editor.replace_text(0, 0, "made ");
        assert!(editor.get_hover(0).contains("candidate: Bash"));
    });
    assert_eq!(checkout.get_blame("notes.txt:1:1")["author"], "claude");
}

#[test]
fn keystrokes_keep_their_order_and_corrections_in_every_file_format() {
    for (mark, line_ending, autocrlf) in [
        ("", "\n", false),
        ("\u{feff}", "\r\n", false),
        ("\u{feff}", "\r\n", true),
    ] {
        let checkout = Checkout::create_repository();
        checkout.run_git(&format!("config core.autocrlf {autocrlf}"));
        checkout.init_thread();
        let save_text = |text: &str| {
            checkout.write_file(
                "a.txt",
                format!("{mark}{}", text.replace('\n', line_ending)),
            )
        };
        let agent = checkout.start_agent("claude");
        agent
            .with_shell("t1", "make")
            .run_call(|| save_text("one two\nend\n"));
        checkout.run_cdg("status");
        let mut editor = Editor::open(&checkout, "a.txt");
        for (start, end, text) in [
            (7, 7, "é"),
            (8, 8, "x"),
            (8, 9, ""),
            (0, 0, "hunter2!"),
            (0, 8, ""),
            (4, 4, line_ending),
            (3, 4, ""),
            (0, 0, "#"),
        ] {
            editor.replace_text(start, end, text);
        }
        assert_eq!(editor.get_hover(0), "");
        save_text("#one\ntwoé\nend\n");
        editor.send_notification("textDocument/didSave", json!({}));
        assert!(editor.get_hover(0).contains("Typed in Test"));
        assert!(editor.get_hover(1).contains("claude"));
        let mut replica = checkout.open_replica();
        let mut delta = replica.get_head().unwrap()[0];
        for expected in [
            "#one\ntwoé",
            "one\ntwoé",
            "one \ntwoé",
            "one twoé",
            "one twoéx",
            "one twoé",
            "one two",
        ] {
            let text = replica.get_document().read_file(&[delta], "a.txt").unwrap();
            assert_eq!(text.replace('\r', ""), format!("{mark}{expected}\nend\n"));
            let header = replica.get_document().get_run_header(delta).unwrap();
            match header.id == delta {
                true => delta = header.parents[0],
                false => delta.sequence -= 1,
            }
        }
    }
}

#[test]
fn the_first_save_of_a_buffer_that_was_opened_with_text_is_typing() {
    let checkout = Checkout::create_thread();
    let mut editor = Editor::open(&checkout, "tax.py");
    editor.uri = editor.uri.replace("tax.py", "new.txt");
    let document = json!({"textDocument": {"languageId": "", "text": "old template\n"}});
    editor.send_notification("textDocument/didOpen", document);
    editor.replace_text(0, 3, "new");
    assert_eq!(editor.get_hover(0), "");
    checkout.write_file("new.txt", "new template\n");
    editor.send_notification("textDocument/didSave", json!({}));
    for column in [0, 5] {
        assert!(editor.get_hover(column).contains("Typed in Test"));
    }
}

#[test]
fn overtyped_text_is_not_recorded() {
    let checkout = Checkout::create_thread();
    let mut editor = Editor::open(&checkout, "tax.py");
    editor.replace_text(0, 0, "@@@@@@@@");
    (0..8).for_each(|index| editor.replace_text(index, index + 1, "é"));
    assert_eq!(editor.get_hover(0), "");
    checkout.replace_text("tax.py", "", "éééééééé");
    editor.send_notification("textDocument/didSave", json!({}));
    assert!(editor.get_hover(0).contains("Typed in Test"));
    let mut replica = checkout.open_replica();
    let mut delta = replica.get_head().unwrap()[0];
    loop {
        let text = replica
            .get_document()
            .read_file(&[delta], "tax.py")
            .unwrap();
        assert!(!text.contains('@'), "{text}");
        if !text.contains('é') {
            break;
        }
        let header = replica.get_document().get_run_header(delta).unwrap();
        match header.id == delta {
            true => delta = header.parents[0],
            false => delta.sequence -= 1,
        }
    }
}

#[test]
fn an_undone_deletion_beside_a_keystroke_keeps_its_author() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_shell("t1", "echo first > notes.txt");
    let mut editor = Editor::open(&checkout, "notes.txt");
    for (start, end, text) in [(0, 5, ""), (0, 0, "first"), (0, 0, "#")] {
        editor.replace_text(start, end, text);
    }
    assert_eq!(editor.get_hover(0), "");
    checkout.write_file("notes.txt", "#first\n");
    editor.send_notification("textDocument/didSave", json!({}));
    assert!(editor.get_hover(0).contains("Typed in Test"));
    assert_eq!(checkout.get_blame("notes.txt:1:2")["author"], "claude");
}

#[test]
fn a_save_that_adds_an_unreported_final_newline_is_typing() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_shell("t1", "printf first > notes.txt");
    let mut editor = Editor::open(&checkout, "notes.txt");
    for saved in ["#first\n", "##first\n"] {
        editor.replace_text(0, 0, "#");
        assert_eq!(editor.get_hover(0), "");
        checkout.write_file("notes.txt", saved);
        editor.send_notification("textDocument/didSave", json!({}));
        assert!(editor.get_hover(0).contains("Typed in Test"));
    }
}

#[test]
fn hover_in_a_stale_buffer_describes_the_hovered_line() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.run_shell("t1", "echo first > notes.txt");
    let mut editor = Editor::open(&checkout, "notes.txt");
    agent.run_edit("t2", "notes.txt", "first", "second\nfirst");
    assert!(editor.get_hover(0).contains("echo first"));
    agent.run_edit("t3", "notes.txt", "first", "third");
    assert_eq!(editor.get_hover(0), "");
}

#[test]
fn invalid_utf8_in_a_message_does_not_stop_the_server() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_shell("t1", "echo first > notes.txt");
    let mut editor = Editor::open(&checkout, "notes.txt");
    let body = b"{\"jsonrpc\":\"2.0\",\"method\":\"other\",\"params\":{\"text\":\"\xed\xa0\xbd\"}}";
    let input = editor.process.stdin.as_mut().unwrap();
    write!(input, "Content-Length: {}\r\n\r\n", body.len()).unwrap();
    input.write_all(body).unwrap();
    assert!(editor.get_hover(0).contains("echo first"));
}

const NEOVIM_SCRIPT: &str = r#"
local id = vim.lsp.start_client({ cmd = { vim.env.CDG, "lsp" }, flags = { debounce_text_changes = 0 } })
vim.lsp.buf_attach_client(0, id)
assert(vim.wait(60000, function() return (vim.lsp.get_client_by_id(id) or {}).initialized end))
vim.o.backupcopy = "no" -- Saves by renaming the file to its backup.
vim.o.backupskip = ""
vim.api.nvim_feedkeys("ggO# é\27", "tx", false)
vim.cmd("write")
for line, character in pairs({ [0] = 2, [1] = 7 }) do
  local parameters = { textDocument = { uri = vim.uri_from_bufnr(0) }, position = { line = line, character = character } }
  io.stdout:write(vim.lsp.buf_request_sync(0, "textDocument/hover", parameters, 60000)[id].result.contents.value)
end
"#;

#[test]
fn neovim_types_and_hovers() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    checkout.write_file("../test.lua", NEOVIM_SCRIPT);
    let mut command =
        checkout.create_command("nvim", "--clean --headless -n tax.py -S ../test.lua +qa!");
    let output = match command.env("CDG", BINARY).output() {
        // Unlike `eprintln!`, this is not captured by the test harness.
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
            return writeln!(std::io::stderr(), "SKIPPED: nvim is not installed").unwrap();
        }
        result => result.unwrap(),
    };
    let hovers = String::from_utf8_lossy(&output.stdout);
    assert!(
        [
            "Typed in Neovim by joelle.",
            "user: Raise the rate",
            "tool: Edit"
        ]
        .iter()
        .all(|part| hovers.contains(part)),
        "{output:?}"
    );
    assert_ne!(
        checkout.get_blame("tax.py:1:1")["delta"],
        checkout.get_blame("tax.py:1:3")["delta"]
    );
}

#[test]
fn a_reload_that_is_reported_after_the_next_write_is_not_typing() {
    let checkout = Checkout::create_thread();
    let mut editor = Editor::open(&checkout, "tax.py");
    let agent = checkout.start_agent("claude");
    agent.run_shell("t1", "sed -i 1s/7/$((4+5))/ tax.py");
    agent.run_shell("t2", "echo pass >> tax.py");
    editor.replace_text(7, 8, "9");
    // The server answers in order, so it has handled the change.
    editor.get_hover(7);
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Bash"]);
}
