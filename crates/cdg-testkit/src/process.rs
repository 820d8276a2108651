//! Signals and one-shot commands.

use std::process::{Command, Stdio};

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
