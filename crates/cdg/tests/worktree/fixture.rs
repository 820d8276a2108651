//! Temporary checkouts, scripted agents and watcher processes.

use std::fs;
use std::io::{BufRead, BufReader, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, LazyLock, mpsc};

use cdg_client::{Replica, Store};
use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_cdg");
pub const THREAD: &str = "shop/tax";
pub const TAX_SOURCE: &str =
    "RATE = 7\n\ndef add_tax(price):\n    return price * (100 + RATE) / 100\n";

/// Returns [`BINARY`], unless `CDG_TEST_BINARY` names another build, such as an optimized one.
pub fn get_binary() -> &'static str {
    static PATH: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("CDG_TEST_BINARY").ok());
    PATH.as_deref().unwrap_or(BINARY)
}

/// As [`fs::write`], but in a child process. A child that another test thread is starting would hold a
/// copy of this process's descriptor, and cdg does not record a file that is open for writing.
pub fn save_file(path: &Path, content: impl AsRef<[u8]>) -> std::io::Result<()> {
    let mut source = tempfile::tempfile()?;
    source.write_all(content.as_ref())?;
    source.rewind()?;
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec cat > "$0""#]).arg(path);
    let output = command.stdin(source).output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    (output.status.success().then_some(())).ok_or_else(|| std::io::Error::other(message))
}

/// A child process that has a file open for appending until this is dropped. As with [`save_file`],
/// no other test's child can inherit the descriptor.
pub struct OpenFile(Child);

impl OpenFile {
    pub fn open(path: &Path) -> Self {
        let mut command = Command::new("sh");
        (command.args(["-c", r#"exec 3>> "$0"; echo; read line"#])).arg(path);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut file = Self(command.spawn().unwrap());
        let mut lines = BufReader::new(file.0.stdout.take().unwrap()).lines();
        assert!(lines.next().is_some(), "cannot open {path:?}");
        file
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Returns `true`, and reports the test as skipped, unless the shell `command` succeeds here.
pub fn skip_without(command: &str) -> bool {
    let is_missing = run_command(Command::new("sh").args(["-c", command])).is_err();
    if is_missing {
        // Unlike `eprintln!`, this is not captured by the test harness.
        writeln!(std::io::stderr(), "SKIPPED: a test needs `{command}`").ok();
    }
    is_missing
}

/// A directory inside a temporary home directory.
#[derive(Clone)]
pub struct Checkout {
    home: Arc<TempDir>,
    pub root: PathBuf,
    pub endpoint: Option<Endpoint>,
}

impl Checkout {
    /// Creates a git repository whose one commit holds `tax.py`.
    pub fn create_repository() -> Self {
        let home = Arc::new(tempfile::tempdir().unwrap());
        let root = home.path().canonicalize().unwrap().join("shop");
        let checkout = Self {
            home,
            root,
            endpoint: None,
        };
        checkout.write_file("tax.py", TAX_SOURCE);
        checkout.run_git("init -q -b main");
        checkout.commit_all();
        checkout
    }

    pub fn create_thread() -> Self {
        let checkout = Self::create_repository();
        checkout.init_thread();
        checkout
    }

    pub fn init_thread(&self) -> Value {
        self.run_json(&format!("init --thread {THREAD}"))
    }

    pub fn get_sibling(&self, name: &str) -> Self {
        Self {
            root: self.root.with_file_name(name),
            ..self.clone()
        }
    }

    pub fn create_fork(&self, name: &str) -> Self {
        self.run_cdg(&format!("fork ../{name}"));
        self.get_sibling(name)
    }

    pub fn clone_thread(&self, name: &str) -> Self {
        self.run_cdg(&format!("clone {THREAD} ../{name}"));
        self.get_sibling(name)
    }

    pub fn clone_repository(&self, name: &str, options: &str) -> Self {
        self.run_git(&format!("clone -q {options} . ../{name}"));
        self.get_sibling(name)
    }

    /// `arguments` is split at whitespace.
    pub fn create_command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.root)
            .env_clear();
        command
            .env("PATH", std::env::var_os("PATH").unwrap())
            .env("HOME", self.home.path());
        command.envs([
            ("USER", "joelle"),
            ("EMAIL", "joelle@example.com"),
            ("GIT_CONFIG_NOSYSTEM", "1"),
        ]);
        command.envs([
            ("GIT_AUTHOR_NAME", "Joelle"),
            ("GIT_COMMITTER_NAME", "Joelle"),
        ]);
        self.endpoint
            .iter()
            .for_each(|endpoint| endpoint.apply_to(&mut command));
        command
    }

    #[track_caller]
    pub fn run_git(&self, arguments: &str) -> String {
        run_command(&mut self.create_command("git", arguments)).unwrap()
    }

    #[track_caller]
    pub fn run_shell(&self, script: &str) -> String {
        run_command(self.create_command("sh", "-ec").arg(script)).unwrap()
    }

    pub fn commit_all(&self) -> String {
        self.run_git("add -A");
        self.run_git("commit -q -m change");
        self.run_git("rev-parse HEAD").trim().to_owned()
    }

    #[track_caller]
    pub fn run_cdg(&self, arguments: &str) -> String {
        run_command(&mut self.create_command(get_binary(), arguments)).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_cdg(&format!("{arguments} --json"))).unwrap()
    }

    /// Expects exit status 1, and returns standard output followed by standard error.
    #[track_caller]
    pub fn run_failing(&self, arguments: &str) -> String {
        let output = self
            .create_command(get_binary(), arguments)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Checks the contract of every hook: no output, and exit status 0.
    #[track_caller]
    /// Returns the hook's output, which must be empty unless it reports a hold.
    pub fn run_hook(&self, arguments: &str, input: &[u8]) -> String {
        let mut command = self.create_command(get_binary(), &format!("hook {arguments}"));
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input).unwrap();
        let Output {
            status,
            stdout,
            stderr,
        } = child.wait_with_output().unwrap();
        let stdout = String::from_utf8(stdout).unwrap();
        assert!(
            stdout.is_empty() || stdout.contains("cdg holds these changes"),
            "{stdout}"
        );
        assert_eq!(String::from_utf8_lossy(&stderr), "");
        assert!(status.success());
        stdout
    }

    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        let path = self.root.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        save_file(&path, content).unwrap();
    }

    #[track_caller]
    pub fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.root.join(path)).unwrap()
    }

    pub fn replace_text(&self, path: &str, old: &str, new: &str) {
        self.write_file(path, self.read_file(path).replacen(old, new, 1));
    }

    pub fn rename_file(&self, from: &str, to: &str) {
        fs::create_dir_all(self.root.join(to).parent().unwrap()).unwrap();
        fs::rename(self.root.join(from), self.root.join(to)).unwrap();
    }

    pub fn remove_file(&self, path: &str) {
        fs::remove_file(self.root.join(path)).unwrap();
    }

    #[track_caller]
    pub fn wait_for_content(&self, path: &str, expected: &str) {
        let probe = || {
            fs::read_to_string(self.root.join(path))
                .ok()
                .filter(|text| text == expected)
        };
        wait_until(
            &format!("{path} to be {expected:?}"),
            DEFAULT_TIMEOUT,
            probe,
        )
        .unwrap();
    }

    #[track_caller]
    pub fn get_blame(&self, location: &str) -> Value {
        self.run_json(&format!("blame {location}"))
    }

    /// Returns "ROLE: FIRST LINE" for the cause of a character and for each of its parents.
    #[track_caller]
    pub fn list_causes(&self, location: &str) -> Vec<String> {
        let format_message = |message: &Value| {
            let first_line = message["text"].as_str().unwrap().lines().next().unwrap();
            format!("{}: {first_line}", message["role"].as_str().unwrap())
        };
        self.get_blame(location)["messages"]
            .as_array()
            .unwrap()
            .iter()
            .map(format_message)
            .collect()
    }

    #[track_caller]
    pub fn assert_unexplained(&self, location: &str) {
        let causes = self.list_causes(location);
        assert!(
            causes[0].starts_with("system: Changed on disk"),
            "{causes:?}"
        );
    }

    pub fn get_branch(&self) -> String {
        self.run_json("status")["branch"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    pub fn get_delta_count(&self) -> u64 {
        self.run_json("status")["delta_count"].as_u64().unwrap()
    }

    /// Opens this directory's store as another client would.
    pub fn open_replica(&self) -> Replica {
        let directory = PathBuf::from(self.run_json("status")["store"].as_str().unwrap());
        Replica::from_store(Store::open_existing(&directory).unwrap(), "remote").unwrap()
    }

    pub fn start_watcher(&self) -> Watcher {
        let mut command = self.create_command(get_binary(), "watch --json");
        command.stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let (sender, events) = mpsc::channel();
        std::thread::spawn(move || {
            lines
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        let watcher = Watcher { process, events };
        watcher.wait_for_event("started");
        watcher
    }

    pub fn start_agent(&self, name: &'static str) -> Agent<'_> {
        let transcript = self.root.with_file_name("session.jsonl");
        let fields = json!({ "session_id": "s1", "cwd": self.root, "transcript_path": transcript });
        Agent {
            checkout: self,
            name,
            fields,
        }
    }
}

/// A `cdg watch` process, which gets SIGKILL when this is dropped.
pub struct Watcher {
    process: Child,
    events: mpsc::Receiver<String>,
}

impl Watcher {
    #[track_caller]
    pub fn wait_for_event(&self, name: &str) -> Value {
        loop {
            let event: Value = self
                .events
                .recv_timeout(DEFAULT_TIMEOUT)
                .unwrap()
                .parse()
                .unwrap();
            if event["event"] == name {
                return event;
            }
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

/// Sends hook payloads in the documented shapes.
#[derive(Clone)]
pub struct Agent<'a> {
    checkout: &'a Checkout,
    name: &'static str,
    fields: Value,
}

impl Agent<'_> {
    pub fn with_field(&self, name: &str, value: impl Into<Value>) -> Self {
        let mut agent = self.clone();
        agent.fields[name] = value.into();
        agent
    }

    pub fn with_call(&self, id: &str, tool: &str, input: Value) -> Self {
        self.with_field("tool_use_id", id)
            .with_field("tool_name", tool)
            .with_field("tool_input", input)
    }

    pub fn with_edit(&self, id: &str, path: &str, old: &str, new: &str) -> Self {
        let input = json!({ "file_path": self.checkout.root.join(path), "old_string": old, "new_string": new });
        self.with_call(id, "Edit", input)
    }

    pub fn with_shell(&self, id: &str, command: &str) -> Self {
        self.with_call(id, "Bash", json!({ "command": command }))
    }

    pub fn send_event(&self, name: &str) {
        self.read_hook_output(name);
    }

    pub fn read_hook_output(&self, name: &str) -> String {
        let payload = self.with_field("hook_event_name", name).fields;
        self.checkout
            .run_hook(self.name, payload.to_string().as_bytes())
    }

    pub fn submit_prompt(&self, text: &str) {
        self.with_field("prompt", text)
            .send_event("UserPromptSubmit");
    }

    pub fn run_call(&self, effect: impl FnOnce()) {
        self.send_event("PreToolUse");
        effect();
        self.send_event("PostToolUse");
    }

    pub fn run_edit(&self, id: &str, path: &str, old: &str, new: &str) {
        self.with_edit(id, path, old, new)
            .run_call(|| self.checkout.replace_text(path, old, new));
    }

    pub fn run_shell(&self, id: &str, command: &str) {
        let mut shell = self.checkout.create_command("sh", "-c");
        self.with_shell(id, command)
            .run_call(|| drop(run_command(shell.arg(command)).unwrap()));
    }
}
