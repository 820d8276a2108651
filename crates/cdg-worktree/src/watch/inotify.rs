//! Notifications on Linux. The `notify` crate also subscribes to every `open`, so that a scan or a
//! recursive search of a large tree can overflow the kernel's queue. This subscribes to writes only.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use notify::event::{Flag, ModifyKind, RenameMode};
use notify::{Event, EventKind, RecursiveMode};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

/// How often the reader thread checks whether the watcher has been dropped.
const EXIT_CHECK_INTERVAL: Timespec = Timespec {
    tv_sec: 1,
    tv_nsec: 0,
};

/// After this many events within [`BURST_WINDOW`], the reader waits between reads, so that a checkout
/// or a build does not wake it for each event. The kernel queues 16,384 by default.
const MIN_BURST_EVENT_COUNT: usize = 64;
const BURST_WINDOW: Duration = Duration::from_millis(50);
const BURST_READ_INTERVAL: Duration = Duration::from_millis(2);

struct Instance {
    descriptor: OwnedFd,
    /// The directory of each watch descriptor.
    directories: Mutex<HashMap<i32, PathBuf>>,
}

/// Has the same methods as a [`notify::Watcher`], but never watches recursively.
pub struct InotifyWatcher(Arc<Instance>);

pub fn start_watcher(
    mut handle_event: impl FnMut(notify::Result<Event>) + Send + 'static,
) -> notify::Result<InotifyWatcher> {
    let descriptor =
        inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).map_err(convert_error)?;
    let instance = Arc::new(Instance {
        descriptor,
        directories: Mutex::default(),
    });
    let weak_instance = Arc::downgrade(&instance);
    std::thread::Builder::new().spawn(move || {
        let mut buffer = vec![MaybeUninit::uninit(); 64 << 10];
        let (mut window_start, mut event_count) = (Instant::now(), 0);
        while let Some(instance) = weak_instance.upgrade() {
            if window_start.elapsed() >= BURST_WINDOW {
                (window_start, event_count) = (Instant::now(), 0);
            } else if event_count >= MIN_BURST_EVENT_COUNT {
                std::thread::sleep(BURST_READ_INTERVAL);
            }
            let descriptors = &mut [PollFd::new(&instance.descriptor, PollFlags::IN)];
            rustix::event::poll(descriptors, Some(&EXIT_CHECK_INTERVAL)).ok();
            let mut reader = inotify::Reader::new(&instance.descriptor, &mut buffer);
            while let Ok(event) = reader.next() {
                event_count += 1;
                handle_event(Ok(instance.convert_event(&event)));
            }
        }
    })?;
    Ok(InotifyWatcher(instance))
}

impl InotifyWatcher {
    pub fn watch(&mut self, path: &Path, _mode: RecursiveMode) -> notify::Result<()> {
        // A write through a memory mapping raises only `CLOSE_WRITE`.
        let writes = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::ATTRIB;
        let flags = writes | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        let mut directories = self.0.directories.lock();
        let watch = inotify::add_watch(&self.0.descriptor, path, flags).map_err(convert_error)?;
        directories.insert(watch, path.to_owned());
        Ok(())
    }
}

impl Instance {
    fn convert_event(&self, event: &inotify::Event<'_>) -> Event {
        let (flags, mut directories) = (event.events(), self.directories.lock());
        if flags.intersects(ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT) {
            return Event::new(EventKind::Other).set_flag(Flag::Rescan);
        }
        if flags.contains(ReadFlags::IGNORED) {
            directories.remove(&event.wd());
        }
        let kind = match flags.contains(ReadFlags::MOVED_TO) {
            true => ModifyKind::Name(RenameMode::To),
            false => ModifyKind::Any,
        };
        let location = directories.get(&event.wd()).zip(event.file_name());
        let path =
            location.map(|(directory, name)| directory.join(OsStr::from_bytes(name.to_bytes())));
        Event::new(EventKind::Modify(kind)).add_some_path(path)
    }
}

fn convert_error(error: Errno) -> notify::Error {
    match error {
        Errno::NOSPC => notify::Error::new(notify::ErrorKind::MaxFilesWatch),
        _ => notify::Error::io(error.into()),
    }
}
