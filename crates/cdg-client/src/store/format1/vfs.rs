//! The SQLite VFS of format 1, which verifies every page before SQLite sees it.
//!
//! Checksums on values cannot cover keys, cell counts, page pointers, indexes or the schema, whose
//! damage hides, repeats or moves rows. Checksums on pages cover every byte.
//!
//! ```text
//! database page   SQLite's content | CRC-32 of the page's offset and content, little-endian
//! log frame       page number, commit size, salts | checksum | page        (SQLite's own format)
//! ```
//!
//! SQLite verifies a frame only when it recovers the log, so later reads are verified here too.

use std::ffi::{CStr, c_int, c_void};
use std::sync::Once;
use std::{ptr, slice};

use rusqlite::Connection;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

const MIN_PAGE_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 4;
const DATABASE_HEADER_BYTES: usize = 100;
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const NAME: &CStr = c"cdg-checksums";
const BASE_NAME: &CStr = c"unix";

/// The error is a SQLite result code.
type IoResult = Result<(), c_int>;

/// Follows the base VFS's file in one allocation. The file's `pMethods` points to it.
#[repr(C)]
struct FileState {
    methods: sqlite3_io_methods,
    base_methods: sqlite3_io_methods,
    file: *mut sqlite3_file,
    is_log: bool,
    /// Where this connection's uncommitted frames start. Their checksums are not final.
    uncommitted_offset: usize,
}

impl FileState {
    fn read_unverified(&self, buffer: &mut [u8], offset: usize) -> IoResult {
        let read = self.base_methods.xRead.ok_or(ffi::SQLITE_MISUSE)?;
        let (data, length) = (buffer.as_mut_ptr().cast(), buffer.len() as c_int);
        // SAFETY: the file is open while its state exists, and `data` has `length` bytes.
        check_code(unsafe { read(self.file, data, length, offset as i64) })
    }

    fn write_unchanged(&self, bytes: &[u8], offset: usize) -> IoResult {
        let write = self.base_methods.xWrite.ok_or(ffi::SQLITE_MISUSE)?;
        let (data, length) = (bytes.as_ptr().cast(), bytes.len() as c_int);
        // SAFETY: the file is open while its state exists, and `data` has `length` bytes.
        check_code(unsafe { write(self.file, data, length, offset as i64) })
    }

    fn read_database(&self, buffer: &mut [u8], offset: usize) -> IoResult {
        let result = self.read_unverified(buffer, offset);
        // SQLite reads header fields as hints, and then again as part of the first page.
        if offset + buffer.len() <= DATABASE_HEADER_BYTES {
            return result;
        }
        check_intact(is_page(buffer) && result != Err(ffi::SQLITE_IOERR_SHORT_READ))?;
        result?;
        check_intact(buffer.ends_with(&compute_page_checksum(buffer, offset)))
    }

    fn write_database(&self, bytes: &[u8], offset: usize) -> IoResult {
        check_intact(is_page(bytes))?;
        let content = &bytes[..bytes.len() - CHECKSUM_BYTES];
        let page = [content, &compute_page_checksum(bytes, offset)].concat();
        self.write_unchanged(&page, offset)
    }

    fn read_log(&self, buffer: &mut [u8], offset: usize) -> IoResult {
        // SQLite itself verifies the log header and whole frames.
        if !is_page(buffer) || offset >= self.uncommitted_offset {
            return self.read_unverified(buffer, offset);
        }
        // A frame's checksum continues the one at the end of the previous header.
        let is_first = offset == LOG_HEADER_BYTES + FRAME_HEADER_BYTES;
        let frame_start = 8 + if is_first { 0 } else { buffer.len() };
        let bytes = &mut vec![0; frame_start + FRAME_HEADER_BYTES + buffer.len()];
        self.read_unverified(bytes, offset - FRAME_HEADER_BYTES - frame_start)?;
        let (header, page) = bytes[frame_start..].split_at(FRAME_HEADER_BYTES);
        let word_pairs = header[..8]
            .chunks_exact(8)
            .chain(page.chunks_exact(8))
            .map(read_word_pair);
        let checksum = word_pairs.fold(read_word_pair(bytes).map(u32::from_be), |sums, words| {
            let first = sums[0].wrapping_add(words[0]).wrapping_add(sums[1]);
            [first, sums[1].wrapping_add(words[1]).wrapping_add(first)]
        });
        buffer.copy_from_slice(page);
        check_intact(header.ends_with(checksum.map(u32::to_be_bytes).as_flattened()))
    }

    fn write_log(&mut self, bytes: &[u8], offset: usize) -> IoResult {
        if bytes.len() == FRAME_HEADER_BYTES {
            let is_commit = bytes[4..8] != [0; 4];
            self.uncommitted_offset = if is_commit {
                usize::MAX
            } else {
                self.uncommitted_offset.min(offset)
            };
        }
        self.write_unchanged(bytes, offset)
    }
}

fn is_page(bytes: &[u8]) -> bool {
    bytes.len() >= MIN_PAGE_BYTES && bytes.len().is_power_of_two()
}

fn read_word_pair(bytes: &[u8]) -> [u32; 2] {
    [0, 1].map(|index| u32::from_ne_bytes(bytes.as_chunks().0[index]))
}

fn compute_page_checksum(page: &[u8], offset: usize) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&(offset as u64).to_le_bytes());
    hasher.update(&page[..page.len() - CHECKSUM_BYTES]);
    hasher.finalize().to_le_bytes()
}

fn check_intact(is_intact: bool) -> IoResult {
    is_intact.then_some(()).ok_or(ffi::SQLITE_CORRUPT)
}

fn check_code(code: c_int) -> IoResult {
    (code == ffi::SQLITE_OK).then_some(()).ok_or(code)
}

/// Returns the offset of a [`FileState`] in a file's allocation.
fn get_state_offset(base: &sqlite3_vfs) -> usize {
    (base.szOsFile as usize).next_multiple_of(align_of::<FileState>())
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: the base VFS is static. SQLite has allocated `file` with the size from `register_vfs`.
    unsafe {
        let base = ffi::sqlite3_vfs_find(BASE_NAME.as_ptr());
        let code = (*base).xOpen.map_or(ffi::SQLITE_MISUSE, |open| {
            open(base, name, file, flags, output_flags)
        });
        if code != ffi::SQLITE_OK || flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) == 0
        {
            return code;
        }
        let base_methods = *(*file).pMethods;
        let state = file.byte_add(get_state_offset(&*base)).cast::<FileState>();
        state.write(FileState {
            methods: sqlite3_io_methods {
                // Version 3 adds memory-mapped reads, which would bypass `xRead`.
                iVersion: base_methods.iVersion.min(2),
                xRead: Some(read_file),
                xWrite: Some(write_file),
                xDeviceCharacteristics: Some(get_characteristics),
                ..base_methods
            },
            base_methods,
            file,
            is_log: flags & ffi::SQLITE_OPEN_WAL != 0,
            uncommitted_offset: usize::MAX,
        });
        (*file).pMethods = state.cast();
        code
    }
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    data: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `open_file` has set `pMethods`. `data` has `length` bytes, which are initialized here.
    let (state, buffer) = unsafe {
        data.cast::<u8>().write_bytes(0, length as usize);
        (
            &*(*file).pMethods.cast::<FileState>(),
            slice::from_raw_parts_mut(data.cast(), length as usize),
        )
    };
    let result = if state.is_log {
        state.read_log(buffer, offset as usize)
    } else {
        state.read_database(buffer, offset as usize)
    };
    result.err().unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    data: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `open_file` has set `pMethods`, and one thread at a time uses a file. `data` has
    // `length` bytes.
    let (state, bytes) = unsafe {
        (
            &mut *(*file).pMethods.cast::<FileState>().cast_mut(),
            slice::from_raw_parts(data.cast(), length as usize),
        )
    };
    let result = if state.is_log {
        state.write_log(bytes, offset as usize)
    } else {
        state.write_database(bytes, offset as usize)
    };
    result.err().unwrap_or(ffi::SQLITE_OK)
}

/// Makes SQLite read only whole pages.
unsafe extern "C" fn get_characteristics(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `open_file` has set `pMethods`, and the file is open.
    unsafe {
        let method = (*(*file).pMethods.cast::<FileState>())
            .base_methods
            .xDeviceCharacteristics;
        method.map_or(0, |method| method(file)) & !ffi::SQLITE_IOCAP_SUBPAGE_READ
    }
}

/// Registers the VFS on the first call, and returns its name. Only migrations use it.
pub fn register_vfs() -> &'static CStr {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the base VFS is built in, and the new one is never freed.
    REGISTRATION.call_once(|| unsafe {
        let base = *ffi::sqlite3_vfs_find(BASE_NAME.as_ptr());
        let vfs = sqlite3_vfs {
            szOsFile: (get_state_offset(&base) + size_of::<FileState>()) as c_int,
            zName: NAME.as_ptr(),
            xOpen: Some(open_file),
            ..base
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    NAME
}

/// # Safety
/// `T` must be the argument type of `operation`.
unsafe fn control_file<T>(connection: &Connection, operation: c_int, argument: &mut T) -> IoResult {
    let argument = ptr::from_mut(argument).cast();
    // SAFETY: the connection is open, and the caller guarantees the type of `argument`.
    check_code(unsafe {
        ffi::sqlite3_file_control(connection.handle(), ptr::null(), operation, argument)
    })
}

fn convert_code(code: c_int) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)
}

/// Makes an empty database leave room for the checksum in each page.
pub(super) fn reserve_checksum_bytes(connection: &Connection) -> rusqlite::Result<()> {
    let mut byte_count = CHECKSUM_BYTES as c_int;
    // SAFETY: this operation takes an integer.
    unsafe { control_file(connection, ffi::SQLITE_FCNTL_RESERVE_BYTES, &mut byte_count) }
        .map_err(convert_code)
}

/// Reads the header of the database file itself, without the changes in the write-ahead log.
pub(super) fn read_file_header(
    connection: &Connection,
) -> rusqlite::Result<[u8; DATABASE_HEADER_BYTES]> {
    let (mut header, mut file) = ([0; DATABASE_HEADER_BYTES], ptr::null_mut::<sqlite3_file>());
    // SAFETY: this operation stores a pointer to the connection's open file, and `header` has the
    // requested length.
    let mut read_header = || unsafe {
        control_file(connection, ffi::SQLITE_FCNTL_FILE_POINTER, &mut file)?;
        let read = (*(*file).pMethods).xRead.ok_or(ffi::SQLITE_MISUSE)?;
        check_code(read(
            file,
            header.as_mut_ptr().cast(),
            header.len() as c_int,
            0,
        ))
    };
    read_header().map(|()| header).map_err(convert_code)
}
