//! Byte buffers whose heap memory is bounded, and the programs' global allocator.
//!
//! Content over [`MAX_HEAP_BYTES`] goes to an unnamed temporary file, and its [`Bytes`] is a read-only
//! mapping of that file, whose pages the kernel can evict. The source is never mapped itself, because
//! another process could change or truncate it.

#[cfg(feature = "mimalloc")]
pub mod allocator;
#[cfg(target_os = "linux")]
mod free_extents;
#[cfg(target_os = "linux")]
#[cfg_attr(not(feature = "mimalloc"), allow(dead_code))]
mod region;
#[cfg(all(target_os = "linux", feature = "mimalloc"))]
mod region_allocator;

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::PathBuf;

use bytes::Bytes;

pub const MAX_HEAP_BYTES: usize = 64 << 20;
/// Unlike `/tmp`, it is on a disk by convention.
const DEFAULT_DIRECTORY: &str = "/var/tmp";

/// Collects the bytes that are written to it.
pub struct SpillBuffer(Storage);

enum Storage {
    Heap(Vec<u8>),
    File(BufWriter<File>),
}

impl SpillBuffer {
    /// `expected_bytes` is a hint.
    pub fn with_capacity(expected_bytes: usize) -> io::Result<Self> {
        match expected_bytes > MAX_HEAP_BYTES {
            true => Self::create_file(),
            false => Ok(Self(Storage::Heap(Vec::with_capacity(expected_bytes)))),
        }
    }

    /// Returns a buffer that keeps even small content out of the heap.
    pub fn create_file() -> io::Result<Self> {
        let directory = std::env::var_os("TMPDIR").map_or(DEFAULT_DIRECTORY.into(), PathBuf::from);
        // A sandbox may allow only the standard directory.
        let file = tempfile::tempfile_in(directory).or_else(|_| tempfile::tempfile());
        Ok(Self(Storage::File(BufWriter::new(
            file.map_err(add_context)?,
        ))))
    }

    pub fn into_bytes(self) -> io::Result<Bytes> {
        match self.0 {
            Storage::Heap(bytes) => Ok(bytes.into()),
            Storage::File(writer) => {
                let file =
                    (writer.into_inner()).map_err(|error| add_context(error.into_error()))?;
                // SAFETY: the file has no name, and its only descriptor is closed without another write.
                let mapping = unsafe { memmap2::Mmap::map(&file) }.map_err(add_context)?;
                Ok(Bytes::from_owner(mapping))
            }
        }
    }
}

impl Write for SpillBuffer {
    fn write(&mut self, input: &[u8]) -> io::Result<usize> {
        match &mut self.0 {
            Storage::Heap(bytes) if bytes.len() + input.len() <= MAX_HEAP_BYTES => {
                bytes.write(input)
            }
            Storage::Heap(bytes) => {
                let mut spilled = Self::create_file()?;
                spilled.write_all(bytes)?;
                *self = spilled;
                self.write(input)
            }
            Storage::File(writer) => writer.write(input).map_err(add_context),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn add_context(error: io::Error) -> io::Error {
    let message = format!("cannot buffer large content in $TMPDIR or {DEFAULT_DIRECTORY}: {error}");
    io::Error::new(error.kind(), message)
}

/// Reads `reader` to its end. `expected_bytes` is a hint.
pub fn read_bytes(mut reader: impl Read, expected_bytes: usize) -> io::Result<Bytes> {
    let mut buffer = SpillBuffer::with_capacity(expected_bytes)?;
    if let Storage::Heap(bytes) = &mut buffer.0 {
        let limit = MAX_HEAP_BYTES as u64;
        if reader.by_ref().take(limit).read_to_end(bytes)? < MAX_HEAP_BYTES {
            return buffer.into_bytes();
        }
    }
    io::copy(
        &mut io::BufReader::with_capacity(1 << 20, reader),
        &mut buffer,
    )?;
    buffer.into_bytes()
}

pub fn read_file(path: &std::path::Path) -> io::Result<Bytes> {
    let file = File::open(path)?;
    read_bytes(&file, file.metadata()?.len() as usize)
}

/// Returns a function that faults in a given number of the bytes that the allocator gives to large buffers
/// first, if the program has enabled its region. Pages that stay unused are released after the purge delay.
pub fn get_prefault_function() -> Option<impl Fn(usize) + Send> {
    #[cfg(target_os = "linux")]
    return (region::REGION.get()).map(|region| |byte_count| region.prefault_prefix(byte_count));
    #[cfg(not(target_os = "linux"))]
    None::<fn(usize)>
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_is_unchanged_on_both_sides_of_the_heap_limit() {
        let content = Vec::from_iter((0..=MAX_HEAP_BYTES).map(|index| (index % 251) as u8));
        for length in [0, MAX_HEAP_BYTES - 1, MAX_HEAP_BYTES, MAX_HEAP_BYTES + 1] {
            for expected_bytes in [0, length, 2 * MAX_HEAP_BYTES] {
                let bytes = read_bytes(&content[..length], expected_bytes).unwrap();
                assert!(bytes == content[..length], "{length} {expected_bytes}");
            }
        }
    }
}
