//! `cdg run`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitCode, ExitStatus};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cdg_client::PARENT_MESSAGE_VARIABLE;
use cdg_client::sync::Until;
use cdg_graph::DeltaId;
use cdg_worktree::Worktree;
use cdg_worktree::hooks::CommandCall;
use tokio::signal::unix::{SignalKind, signal};

use super::sync::TransferArguments;

/// The kernel stamps files with the time of its last tick.
const FILE_CLOCK_LAG: Duration = Duration::from_millis(10);
const MAX_REPORTED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct RunArguments {
    /// The message of this thread that led to the command
    #[arg(long, value_name = "ID", env = PARENT_MESSAGE_VARIABLE)]
    cause: DeltaId,
    #[command(flatten)]
    transfer: TransferArguments,
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

pub fn run_linked_command(arguments: RunArguments) -> Result<ExitCode> {
    let (cause, has_server) = (arguments.cause, arguments.transfer.has_server()?);
    let sync_thread = |worktree: &mut Worktree, transfer: &TransferArguments| {
        worktree.sync_thread(|store| {
            transfer
                .start_transfer(store, false)?
                .wait_until(Until::Files)
        })
    };
    let has_cause = |worktree: &mut Worktree| {
        (worktree.get_document().get_cause(cause)).is_ok_and(|(message, ..)| message == cause)
    };
    let mut worktree = super::open_settled_worktree()?;
    if has_server && !has_cause(&mut worktree) {
        sync_thread(&mut worktree, &arguments.transfer.restart_timeout())?;
        worktree = super::open_settled_worktree()?;
    }
    let layout = worktree.get_layout().clone();
    ensure!(
        has_cause(&mut worktree),
        "thread {:?} has no message {cause}; the launcher must sync after it writes the message",
        layout.get_thread()
    );
    if let Ok((root, _)) = cdg_worktree::find_checkout(".".as_ref()) {
        ensure!(
            root == layout.get_root() || !root.starts_with(layout.get_root()),
            "{root:?} is another git checkout inside the recorded directory; run this in {:?}, or in a directory of `cdg fork`",
            layout.get_root()
        );
    }
    let earlier_omissions = list_omissions(&mut worktree)?;
    drop(worktree);

    let program = Path::new(&arguments.command[0]);
    // A misplaced assignment or a quoted command line is no program, and can hold a secret.
    let mut directories = Vec::from_iter(std::env::split_paths(
        &std::env::var_os("PATH").unwrap_or_default(),
    ));
    if program.as_os_str().as_encoded_bytes().contains(&b'/') {
        directories = vec![".".into()];
    }
    ensure!(
        directories
            .iter()
            .any(|directory| directory.join(program).is_file()),
        "cannot run {program:?}: no such program"
    );
    let name = program.file_name().unwrap_or_default().to_string_lossy();
    let call = CommandCall::start(layout, &name, cause)?;
    let start_time = SystemTime::now() - FILE_CLOCK_LAG;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let status = runtime.block_on(run_process(&arguments.command, cause, &call));
    call.finish()?;
    let status = status.with_context(|| format!("cannot run {program:?}"))?;
    let mut worktree = super::open_recorded_worktree()?;
    if has_server {
        sync_thread(&mut worktree, &arguments.transfer).with_context(|| {
            format!("the command ended with {status}, and its edits are saved, but not uploaded")
        })?;
    }
    let mut omissions = list_omissions(&mut worktree)?;
    let root = worktree.get_layout().get_root();
    omissions.retain(|path, _| {
        !earlier_omissions.contains_key(path) || has_changed(&root.join(path), start_time)
    });
    ensure!(
        omissions.is_empty(),
        "the command ended with {status}, but others will not see all of its edits; see `cdg status`: {}",
        Vec::from_iter(omissions.into_values().take(MAX_REPORTED_COUNT)).join("; ")
    );
    let code = status
        .code()
        .unwrap_or_else(|| 128 + status.signal().unwrap_or_default());
    Ok(ExitCode::from(code as u8))
}

/// Lists each path that is not recorded, quarantined, deferred or held, with a description.
fn list_omissions(worktree: &mut Worktree) -> Result<BTreeMap<String, String>> {
    let files = worktree.list_unrecorded_files()?.into_iter();
    let mut omissions =
        BTreeMap::from_iter(files.map(|file| (file.path.clone(), file.to_string())));
    let quarantined_paths = worktree.list_quarantined_paths()?.into_iter();
    omissions
        .extend(quarantined_paths.map(|path| (path.clone(), format!("{path} is quarantined"))));
    let deferred_paths = worktree.get_deferred_paths().iter();
    omissions.extend(deferred_paths.map(|path| {
        (
            path.clone(),
            format!("a change of {path} waits for a running program"),
        )
    }));
    let held_paths = worktree
        .list_holds()?
        .into_iter()
        .flat_map(|hold| hold.paths);
    omissions.extend(held_paths.map(|path| (path.clone(), format!("a change of {path} is held"))));
    Ok(omissions)
}

/// Returns whether `path`, or anything in it apart from git's files, may have changed after `time`.
fn has_changed(path: &Path, time: SystemTime) -> bool {
    let inspect_path = || {
        let metadata = path.symlink_metadata()?;
        let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
        if UNIX_EPOCH + change_time > time {
            return Ok(true);
        }
        for entry in (metadata.is_dir().then(|| path.read_dir()).transpose()?)
            .into_iter()
            .flatten()
        {
            let entry = entry?;
            if entry.file_name() != ".git" && has_changed(&entry.path(), time) {
                return Ok(true);
            }
        }
        Ok(false)
    };
    inspect_path()
        .unwrap_or_else(|error: std::io::Error| error.kind() != std::io::ErrorKind::NotFound)
}

/// Passes on each signal that would end this process, so that the command's last edits are recorded.
async fn run_process(
    command: &[OsString],
    cause: DeltaId,
    call: &CommandCall,
) -> std::io::Result<ExitStatus> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // SAFETY: ignoring a signal installs no handler.
    let is_under_nohup = unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) } == libc::SIG_IGN;
    let mut hangup = (!is_under_nohup)
        .then(|| signal(SignalKind::hangup()))
        .transpose()?;
    let mut child = tokio::process::Command::new(&command[0])
        .args(&command[1..])
        .env(PARENT_MESSAGE_VARIABLE, cause.to_string())
        .envs([call.format_variable()])
        .spawn()?;
    loop {
        let number = tokio::select! {
            status = child.wait() => return status,
            // A terminal sends it to the command too.
            _ = interrupt.recv() => if has_terminal() { continue } else { libc::SIGINT },
            _ = terminate.recv() => libc::SIGTERM,
            Some(()) = async { hangup.as_mut()?.recv().await } => libc::SIGHUP,
        };
        if let Some(id) = child.id() {
            // SAFETY: the call takes no pointer, and `child` has not been reaped, so `id` is still its own.
            unsafe { libc::kill(id as libc::pid_t, number) };
        }
    }
}

fn has_terminal() -> bool {
    std::fs::File::open("/dev/tty").is_ok()
}
