//! Signals and one-shot commands.

use std::io;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender};

use serde_json::Value;

use crate::{Error, Result};

#[derive(Clone, Copy, Debug)]
#[repr(i32)]
pub enum Signal {
    Kill = libc::SIGKILL,
    Terminate = libc::SIGTERM,
    Stop = libc::SIGSTOP,
    Continue = libc::SIGCONT,
}

/// Sends `signal` to one process. Returns false when the process does not exist.
pub fn send_signal(pid: u32, signal: Signal) -> bool {
    send_signal_number(pid, signal as i32)
}

/// Returns true until the process has exited and its parent has reaped it.
pub fn is_process_running(pid: u32) -> bool {
    send_signal_number(pid, 0)
}

fn send_signal_number(pid: u32, number: i32) -> bool {
    // Zero and negative values would address process groups.
    let Ok(pid @ 1..) = libc::pid_t::try_from(pid) else {
        return false;
    };
    // SAFETY: kill takes two integers and accesses no memory of this process.
    unsafe { libc::kill(pid, number) == 0 }
}

/// On Linux, makes the process receive SIGTERM when the thread that spawns it exits.
pub fn terminate_with_parent(_command: &mut Command) {
    #[cfg(target_os = "linux")]
    // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
    unsafe {
        std::os::unix::process::CommandExt::pre_exec(_command, || {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGTERM);
            Ok(())
        });
    }
}

/// Starts a long-running process that, on Linux, receives SIGTERM when this process dies.
pub fn spawn_server(mut command: Command) -> Result<Child> {
    type SpawnRequest = (Command, Sender<io::Result<Child>>);
    // The kernel sends the signal when the spawning thread exits, so that thread must never exit.
    static SPAWNER: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });

    terminate_with_parent(&mut command);
    command.stdin(Stdio::null()).stdout(Stdio::null());
    let (reply, result) = mpsc::channel();
    SPAWNER
        .send((command, reply))
        .expect("the spawner thread never exits");
    let result = result
        .recv()
        .expect("the spawner thread answers every request");
    result.map_err(Error::wrap_io("start a server process"))
}

/// Runs `command` to completion and returns its standard output. A non-zero status is an error.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command
        .stdin(Stdio::null())
        .output()
        .map_err(Error::wrap_io("run a command"))?;
    if !output.status.success() {
        // The `Debug` form of `Command` includes the environment, which holds the token.
        let words: Vec<_> = std::iter::once(command.get_program())
            .chain(command.get_args())
            .map(|word| word.to_string_lossy())
            .collect();
        return Err(Error::CommandFailed {
            command: words.join(" "),
            status: output.status,
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        });
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Runs `command` to completion and parses its standard output as JSON.
pub fn run_json_command(command: &mut Command) -> Result<Value> {
    Ok(serde_json::from_str(&run_command(command)?)?)
}
