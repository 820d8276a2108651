//! The file operations that differ between Linux and macOS.
//!
//! Files and directories are synced with [`File::sync_all`], which is `fsync` on Linux and
//! `F_FULLFSYNC` on macOS. A plain `fsync` there leaves the data in the drive's cache.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::RenameFlags;

/// Grows the descriptor table. Once a process has threads, Linux waits for an RCU grace period to do that.
pub fn reserve_descriptors(file: &File) {
    rustix::io::fcntl_dupfd_cloexec(file, 512).ok();
}

/// `renameat2` on Linux and `renameatx_np` on macOS.
pub fn rename_with_flags(
    directory: impl AsFd,
    from: &str,
    to: &str,
    flags: RenameFlags,
) -> rustix::io::Result<()> {
    rustix::fs::renameat_with(&directory, from, &directory, to, flags)
}

/// Returns whether a process is known to have `file` open for writing.
pub fn is_open_for_writing(file: File) -> bool {
    probe_writer(file).unwrap_or(false)
}

/// Returns `false` only if no process is known to have the file at `path` open for writing. Where
/// leases give no answer, this runs `lsof`.
pub fn may_have_writer(path: &Path) -> bool {
    let run_lsof = || {
        let mut command = std::process::Command::new("lsof");
        let output = command.args(["-w", "-t", "--"]).arg(path).output().ok()?;
        (output.stderr.is_empty()).then_some(!output.stdout.is_empty())
    };
    (File::open(path).ok().and_then(probe_writer))
        .or_else(run_lsof)
        .unwrap_or_else(|| path.exists())
}

/// Linux refuses a read lease on a file that is open for writing. Returns `None` if that is no test for `file`.
#[cfg(target_os = "linux")]
fn probe_writer(file: File) -> Option<bool> {
    use std::os::fd::AsRawFd;

    const F_SETSIG: libc::c_int = 10;
    // NFS and SMB refuse a lease for other reasons too.
    const NETWORK_FILE_SYSTEMS: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
    if rustix::fs::fstatfs(&file)
        .is_ok_and(|stat| NETWORK_FILE_SYSTEMS.contains(&(stat.f_type as u32)))
    {
        return None;
    }
    // SAFETY: the descriptor is open, and both commands take an integer. Closing `file` ends
    // the lease. If a writer breaks it first, the signal is SIGURG, which is ignored by default.
    let is_granted = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    };
    (is_granted || io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock)
        .then_some(!is_granted)
}

/// Other systems have no file leases.
#[cfg(not(target_os = "linux"))]
fn probe_writer(_file: File) -> Option<bool> {
    None
}

/// Makes every write to the file system of `directory` durable.
pub fn sync_file_system(directory: &File) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::syncfs(directory)?;
    #[cfg(not(target_os = "linux"))]
    rustix::fs::sync();
    directory.sync_all()
}

/// Returns the inode number of `name`, and the seconds and nanoseconds of its birth time or, if the
/// file system has none, of its modification time.
#[cfg(target_os = "linux")]
pub fn read_inode_birth(directory: impl AsFd, name: &str) -> io::Result<(u64, i64, i64)> {
    use rustix::fs::{AtFlags, StatxFlags, statx};

    let fields = StatxFlags::INO | StatxFlags::BTIME | StatxFlags::MTIME;
    let stat = statx(directory, name, AtFlags::SYMLINK_NOFOLLOW, fields)?;
    let time = match stat.stx_mask & StatxFlags::BTIME.bits() {
        0 => stat.stx_mtime,
        _ => stat.stx_btime,
    };
    Ok((stat.stx_ino, time.tv_sec, time.tv_nsec.into()))
}

#[cfg(not(target_os = "linux"))]
pub fn read_inode_birth(directory: impl AsFd, name: &str) -> io::Result<(u64, i64, i64)> {
    let stat = rustix::fs::statat(directory, name, rustix::fs::AtFlags::SYMLINK_NOFOLLOW)?;
    Ok((stat.st_ino, stat.st_birthtime, stat.st_birthtime_nsec))
}

/// Linux reports bind mounts too, since 5.8. Otherwise only a change of the device tells.
pub fn is_mount_point(directory: &File) -> io::Result<bool> {
    use rustix::fs::{AtFlags, fstat, statat};

    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{StatxAttributes, StatxFlags, statx};

        if let Ok(stat) = statx(directory, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
            && (stat.stx_attributes_mask).contains(StatxAttributes::MOUNT_ROOT)
        {
            return Ok(stat.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        }
    }
    Ok(fstat(directory)?.st_dev != statat(directory, "..", AtFlags::empty())?.st_dev)
}

#[cfg(target_os = "linux")]
pub fn create_fifo(path: &Path) -> io::Result<()> {
    let mode = rustix::fs::Mode::from_raw_mode(0o600);
    Ok(rustix::fs::mkfifoat(rustix::fs::CWD, path, mode)?)
}

/// FIFOs carry the watcher's answers, which rely on the event order of inotify.
#[cfg(not(target_os = "linux"))]
pub fn create_fifo(_path: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Another process that has directories open for reading.
pub struct DirectoryReader {
    pub process_id: u32,
    pub program: String,
    /// Whether a signal, a debugger or a slow disk has suspended it.
    pub is_suspended: bool,
    /// Whether its current directory is inside the root, as that of an agent or an editor is.
    pub is_inside: bool,
    /// When the names in one of those directories last changed.
    pub change_time_ms: u64,
}

/// Lists the other processes that have `root`, or a directory inside it, open for reading.
/// Only Linux has `/proc`, and only root sees the descriptors of other users.
pub fn list_directory_readers(root: &Path) -> Vec<DirectoryReader> {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    let list_entries = |path: &Path| std::fs::read_dir(path).into_iter().flatten().flatten();
    let read_change_time_ms = |descriptor: std::fs::DirEntry| {
        let link = descriptor.path();
        // The link of an `O_PATH` descriptor, such as a sandbox keeps, has no permissions.
        if !link.read_link().ok()?.starts_with(root)
            || descriptor.metadata().ok()?.permissions().mode() & 0o400 == 0
        {
            return None;
        }
        let target = link.metadata().ok()?;
        let change_time_ms = target.ctime() * 1000 + target.ctime_nsec() / 1_000_000;
        target.is_dir().then_some(change_time_ms.max(0) as u64)
    };
    list_entries(Path::new("/proc"))
        .filter_map(|process| {
            let process_id = (process.file_name().to_str()?.parse().ok())
                .filter(|id| *id != std::process::id())?;
            let descriptors = list_entries(&process.path().join("fd"));
            let change_time_ms = descriptors.filter_map(read_change_time_ms).max()?;
            // The format is "ID (PROGRAM) STATE ...".
            let stat = std::fs::read(process.path().join("stat")).ok()?;
            let stat = String::from_utf8_lossy(&stat);
            let (program, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
            Some(DirectoryReader {
                process_id,
                program: program.to_owned(),
                is_suspended: fields.starts_with(['T', 't', 'D']),
                is_inside: (process.path().join("cwd").read_link())
                    .is_ok_and(|directory| directory.starts_with(root)),
                change_time_ms,
            })
        })
        .collect()
}

/// Reads a file of one line, such as an ID. Returns `None` if it is absent or empty.
fn read_line(path: &str) -> Option<String> {
    let text = std::fs::read_to_string(path).ok()?;
    Some(text.trim().to_owned()).filter(|line| !line.is_empty())
}

/// Changes at each start of the system. Only Linux has one.
pub fn read_boot_id() -> Option<String> {
    read_line("/proc/sys/kernel/random/boot_id")
}

/// Identifies the installation of the system. Most containers have none.
pub fn read_machine_id() -> Option<String> {
    read_line("/etc/machine-id")
}

/// Lists the permanent addresses of the network adapters, which a hypervisor changes when it clones a
/// machine. Containers have none, and WSL chooses new ones at each start.
pub fn list_hardware_addresses() -> Vec<String> {
    if read_line("/proc/sys/kernel/osrelease").is_some_and(|name| name.contains("microsoft")) {
        return Vec::new();
    }
    let interfaces = std::fs::read_dir("/sys/class/net")
        .into_iter()
        .flatten()
        .flatten();
    let read_address = |interface: std::fs::DirEntry| {
        let read_attribute = |name| read_line(interface.path().join(name).to_str()?);
        let is_permanent =
            interface.path().join("device").exists() && read_attribute("addr_assign_type")? == "0";
        read_attribute("address").filter(|_| is_permanent)
    };
    interfaces.filter_map(read_address).collect()
}

/// Returns the start of the system, rounded up.
pub fn read_boot_time_ms() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/stat").ok()?;
    let seconds = text.lines().find_map(|line| line.strip_prefix("btime "))?;
    Some((seconds.parse::<u64>().ok()? + 1) * 1000)
}

/// Returns an ID of the mount that has `path`, which no other mount gets until the next boot. Linux
/// has them since 6.8.
#[cfg(target_os = "linux")]
pub fn read_mount_id(path: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

    const STATX_MNT_ID_UNIQUE: u32 = 0x4000;
    let flags = StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
    let stat = statx(CWD, path, AtFlags::empty(), flags).ok()?;
    (stat.stx_mask & STATX_MNT_ID_UNIQUE != 0).then_some(stat.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
pub fn read_mount_id(_path: &Path) -> Option<u64> {
    None
}
