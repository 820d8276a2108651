//! Reads data that many replicas need at once, such as a head view, through their cache.
//!
//! The data is cut into pages, and each is sealed with a secret that only its readers know. A replica
//! that the cache asks for a page reads it from a node, and seals it in the same way.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_wire::blocks::{BlockId, BlockKey, SealedBlock};
use cdg_wire::cache_frame::{CACHE_GREETING, CACHE_GREETING_REPLY, CacheDecoder, CacheFrame};
use serde::{Deserialize, Serialize};

/// The total time for which a read waits for the cache.
const CACHE_TIMEOUT: Duration = Duration::from_secs(1);
const READ_BUFFER_BYTES: usize = 128 << 10;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageName {
    id: BlockId,
    key: BlockKey,
}

fn seal_page(secret: &[u8; 32], index: usize, page: &[u8]) -> (SealedBlock, PageName) {
    let (block, key) = SealedBlock::seal_plaintext(secret, &(index as u64).to_le_bytes(), page);
    let id = block.get_id();
    (block, PageName { id, key })
}

/// Each page has at most [`cdg_wire::blocks::MAX_BLOCK_BYTES`].
pub fn compute_page_names<'a>(
    secret: &[u8; 32],
    pages: impl Iterator<Item = &'a [u8]>,
) -> Vec<PageName> {
    let names = pages
        .enumerate()
        .map(|(index, page)| seal_page(secret, index, page).1);
    names.collect()
}

struct CacheStream {
    stream: TcpStream,
    deadline: Instant,
}

impl CacheStream {
    fn connect(address: &str) -> io::Result<Self> {
        let deadline = Instant::now() + CACHE_TIMEOUT;
        let mut result = Err(ErrorKind::NotFound.into());
        for address in address.to_socket_addrs()? {
            result = result
                .or_else(|_| TcpStream::connect_timeout(&address, get_remaining_time(deadline)?));
        }
        let (mut cache, mut reply) = (
            Self {
                stream: result?,
                deadline,
            },
            [0; CACHE_GREETING_REPLY.len()],
        );
        cache.stream.set_nodelay(true)?;
        cache.write_all(CACHE_GREETING)?;
        cache.read_exact(&mut reply)?;
        match reply == CACHE_GREETING_REPLY {
            true => Ok(cache),
            false => Err(io::Error::other(
                "the server is not a cdg cache of this version",
            )),
        }
    }

    fn send_frames(&mut self, frames: impl Iterator<Item = CacheFrame>) -> io::Result<()> {
        let mut bytes = Vec::new();
        frames.for_each(|frame| frame.encode(&mut bytes));
        self.write_all(&bytes)
    }
}

fn get_remaining_time(deadline: Instant) -> io::Result<Duration> {
    (deadline.checked_duration_since(Instant::now())).ok_or(ErrorKind::TimedOut.into())
}

impl Read for CacheStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream
            .set_read_timeout(Some(get_remaining_time(self.deadline)?))?;
        self.stream.read(buffer)
    }
}

impl Write for CacheStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream
            .set_write_timeout(Some(get_remaining_time(self.deadline)?))?;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the pages with `names` from the cache at `address`. `read_pages` gets those with the given
/// indexes from a node.
pub(super) fn read_cached_pages(
    address: &str,
    secret: &[u8; 32],
    names: &[PageName],
    mut read_pages: impl FnMut(&[usize]) -> io::Result<Vec<Bytes>>,
) -> io::Result<Vec<Bytes>> {
    let mut cache = CacheStream::connect(address)?;
    cache.send_frames(names.iter().map(|name| CacheFrame::Get {
        id: name.id,
        route: Vec::new(),
        can_fill: true,
    }))?;
    let (mut decoder, mut buffer) = (CacheDecoder::default(), vec![0; READ_BUFFER_BYTES]);
    let mut pages = vec![None; names.len()];
    let find_index = |id| names.iter().position(|name| name.id == id);
    while pages.contains(&None) {
        let (byte_count, mut indexes) = (cache.read(&mut buffer)?, Vec::new());
        if byte_count == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut input = &buffer[..byte_count];
        while let Some(frame) = decoder.decode_frame(&mut input).map_err(io::Error::other)? {
            match frame {
                CacheFrame::Block(block) if let Some(index) = find_index(block.get_id()) => {
                    pages[index] = Some(
                        block
                            .into_plaintext(&names[index].key)
                            .map_err(io::Error::other)?,
                    )
                }
                CacheFrame::Fill(id) => {
                    indexes.extend(find_index(id).filter(|index| !indexes.contains(index)))
                }
                _ => {}
            }
        }
        indexes.retain(|&index| pages[index].is_none());
        if !indexes.is_empty() {
            let start = Instant::now();
            let new_pages = read_pages(&indexes)?;
            cache.deadline += start.elapsed();
            for (index, page) in indexes.into_iter().zip(new_pages) {
                let (block, _) = seal_page(secret, index, &page);
                cache.send_frames(std::iter::once(CacheFrame::Block(block)))?;
                pages[index] = Some(page);
            }
        }
    }
    // Closing with unread heartbeats would reset the connection, and drop the blocks that are unsent.
    cache.stream.shutdown(std::net::Shutdown::Write)?;
    std::thread::Builder::new()
        .spawn(move || io::copy(&mut cache, &mut io::sink()))
        .ok();
    Ok(pages.into_iter().flatten().collect())
}
