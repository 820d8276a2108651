//! Sends each large payload over a link once, however many clients receive it.
//!
//! The acceptor of a link numbers the payloads that it sends on the link's *payload stream*, and the
//! dialer caches them. The streams of clients carry references. The acceptor still decides every byte
//! that a client gets, so the cache needs no knowledge of roles or redactions.
//!
//! ```text
//! payload stream, from the acceptor    (length: u32, bytes)*
//! payload stream, from the dialer      (the first number that may still be referenced: u64)*
//! client stream, from the acceptor     (length: u32, bytes | 0: u32, number: u64)*
//! ```

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, WriteHalf};
use tokio::sync::{Notify, mpsc, watch};
use tokio_util::io::StreamReader;

use super::activity::LinkActivity;
use crate::transport::Stream;
use crate::write_buffer::WriteBuffer;

/// Downloads are cut at multiples of this, so pieces of different sizes have blocks in common.
const BLOCK_BYTES: usize = 16 << 10;
const MAX_BLOCK_BYTES: usize = BLOCK_BYTES + 1024;
/// A smaller payload is sent again each time. This is also the cache's overhead for each payload.
const MIN_PAYLOAD_BYTES: usize = 192;
/// The number of blocks that a sender recognizes by their address.
const MAX_KNOWN_BLOCK_COUNT: usize = 4096;
const QUEUED_PAYLOAD_COUNT: usize = 32;
/// No new reference is made to an older payload, and it is dropped at twice this age.
const MAX_PAYLOAD_AGE: Duration = Duration::from_secs(300);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
struct SentPayloads {
    numbers: HashMap<blake3::Hash, u64>,
    /// The hashes of the payloads from `first_number` on.
    hashes: VecDeque<blake3::Hash>,
    first_number: u64,
    /// The numbers of recent whole blocks, by address. Sessions share the host's buffers, so this
    /// saves hashing a block for each of them.
    known_numbers: HashMap<usize, u64>,
    /// Those blocks and their numbers. Holding a block keeps its address from being reused.
    known_blocks: VecDeque<(Bytes, u64)>,
}

impl SentPayloads {
    fn find_known_block(&self, payload: &Bytes) -> Option<u64> {
        let number = *self.known_numbers.get(&payload.as_ptr().addr())?;
        (payload.len() == BLOCK_BYTES && number >= self.first_number).then_some(number)
    }

    fn add_known_block(&mut self, payload: Bytes, number: u64) {
        if payload.len() == BLOCK_BYTES {
            self.known_numbers.insert(payload.as_ptr().addr(), number);
            self.known_blocks.push_back((payload, number));
            self.evict_known_blocks();
        }
    }

    fn evict_known_blocks(&mut self) {
        while let Some((block, number)) = self.known_blocks.front()
            && (*number < self.first_number || self.known_blocks.len() > MAX_KNOWN_BLOCK_COUNT)
        {
            self.known_numbers.remove(&block.as_ptr().addr());
            self.known_blocks.pop_front();
        }
    }
}

/// The acceptor's end.
pub(crate) struct PayloadSender {
    sent: Mutex<SentPayloads>,
    queue: mpsc::Sender<Bytes>,
}

impl PayloadSender {
    /// Serves the payload stream until it closes.
    pub(super) fn start(stream: Stream) -> Arc<Self> {
        let (queue, payloads) = mpsc::channel(QUEUED_PAYLOAD_COUNT);
        let sender = Arc::new(Self {
            sent: Mutex::default(),
            queue,
        });
        tokio::spawn(sender.clone().serve_stream(stream, payloads));
        sender
    }

    async fn serve_stream(
        self: Arc<Self>,
        stream: Stream,
        mut payloads: mpsc::Receiver<Bytes>,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let write_payloads = async {
            let (mut batch, mut buffer) = (Vec::new(), WriteBuffer::default());
            while payloads.recv_many(&mut batch, QUEUED_PAYLOAD_COUNT).await > 0 {
                batch
                    .drain(..)
                    .for_each(|payload| write_literal(&mut buffer.inline, &payload));
                buffer.write_to(&mut writer).await?;
            }
            Ok(())
        };
        let forget_payloads = async {
            loop {
                let first_number = reader.read_u64().await?;
                let sent = &mut *self.sent.lock();
                while let Some(hash) = sent
                    .hashes
                    .pop_front_if(|_| sent.first_number < first_number)
                {
                    sent.numbers.remove(&hash);
                    sent.first_number += 1;
                }
                sent.evict_known_blocks();
            }
        };
        tokio::select! {
            result = write_payloads => result,
            result = forget_payloads => result,
        }
    }

    /// Converts `buffer` to the encoding of a client stream.
    pub async fn replace_payloads(&self, buffer: &mut WriteBuffer) -> io::Result<()> {
        let (mut output, mut start) = (Vec::new(), 0);
        for (offset, mut payload) in std::mem::take(&mut buffer.shared) {
            write_literal(
                &mut output,
                &buffer.inline[std::mem::replace(&mut start, offset)..offset],
            );
            while payload.len() >= MIN_PAYLOAD_BYTES {
                let length = if payload.len() <= MAX_BLOCK_BYTES {
                    payload.len()
                } else {
                    BLOCK_BYTES
                };
                let number = self.send_once(payload.split_to(length)).await?;
                output.extend([0; 4].iter().chain(&number.to_be_bytes()));
            }
            write_literal(&mut output, &payload);
        }
        write_literal(&mut output, &buffer.inline[start..]);
        buffer.inline = output;
        Ok(())
    }

    async fn send_once(&self, payload: Bytes) -> io::Result<u64> {
        if let Some(number) = self.sent.lock().find_known_block(&payload) {
            return Ok(number);
        }
        let number = self.send_if_hash_is_new(payload.clone()).await?;
        self.sent.lock().add_known_block(payload, number);
        Ok(number)
    }

    async fn send_if_hash_is_new(&self, payload: Bytes) -> io::Result<u64> {
        let hash = blake3::hash(&payload);
        if let Some(&number) = self.sent.lock().numbers.get(&hash) {
            return Ok(number);
        }
        let slot = self.queue.reserve().await.map_err(io::Error::other)?;
        let sent = &mut *self.sent.lock();
        Ok(*sent.numbers.entry(hash).or_insert_with(|| {
            slot.send(payload);
            sent.hashes.push_back(hash);
            sent.first_number + sent.hashes.len() as u64 - 1
        }))
    }
}

fn write_literal(output: &mut Vec<u8>, bytes: &[u8]) {
    for block in bytes.chunks(MAX_BLOCK_BYTES) {
        output.extend((block.len() as u32).to_be_bytes());
        output.extend_from_slice(block);
    }
}

async fn read_literal(reader: &mut (impl AsyncRead + Unpin), length: u32) -> io::Result<Bytes> {
    if length as usize > MAX_BLOCK_BYTES {
        return Err(io::Error::other(format!(
            "a block has {length} bytes; the limit is {MAX_BLOCK_BYTES}"
        )));
    }
    let mut bytes = vec![0; length as usize];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes.into())
}

#[derive(Default)]
struct ReceivedPayloads {
    /// The payloads from `first_number` on.
    payloads: VecDeque<Bytes>,
    first_number: u64,
    is_closed: bool,
}

impl ReceivedPayloads {
    fn get_count(&self) -> u64 {
        self.first_number + self.payloads.len() as u64
    }
}

pub(crate) type BlockReader = StreamReader<BoxStream<'static, io::Result<Bytes>>, Bytes>;

/// The dialer's end of a client stream.
pub(crate) struct LinkConnection {
    pub reader: BlockReader,
    pub writer: WriteHalf<Stream>,
    /// Is notified periodically while `reader` waits behind the payloads of other streams.
    pub progress: Arc<Notify>,
    /// Counts the bytes that wait for `reader`. It is set before `reader` returns any.
    pub flow_control: Arc<OnceLock<h2::FlowControl>>,
    pub(super) payloads: Arc<PayloadReceiver>,
}

/// The dialer's end.
pub(super) struct PayloadReceiver {
    pub activity: LinkActivity,
    received: watch::Sender<ReceivedPayloads>,
    retired_count: watch::Sender<u64>,
}

impl PayloadReceiver {
    /// Reads the payload stream into `cache` until it closes.
    pub fn start(stream: Stream, cache: Arc<PayloadCache>, activity: LinkActivity) -> Arc<Self> {
        let receiver = Arc::new(Self {
            activity,
            received: watch::Sender::default(),
            retired_count: watch::Sender::default(),
        });
        let link = receiver.clone();
        tokio::spawn(async move {
            let _ = link.serve_stream(stream, &cache).await;
            link.received.send_modify(|received| {
                (received.is_closed, received.payloads) = (true, VecDeque::new())
            });
        });
        receiver
    }

    pub async fn wait_until_closed(self: Arc<Self>) {
        drop(
            self.received
                .subscribe()
                .wait_for(|received| received.is_closed)
                .await,
        );
    }

    pub fn is_closed(&self) -> bool {
        self.received.borrow().is_closed
    }

    async fn serve_stream(
        self: &Arc<Self>,
        stream: Stream,
        cache: &PayloadCache,
    ) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let read_payloads = async {
            loop {
                let length = reader.read_u32().await?;
                let payload = read_literal(&mut reader, length).await?;
                self.received
                    .send_modify(|received| received.payloads.push_back(payload));
                self.activity.record_transfer();
                cache.add_payload(self.clone(), length as usize + MIN_PAYLOAD_BYTES);
            }
        };
        let announce_retirements = async {
            let mut retired_count = self.retired_count.subscribe();
            loop {
                if tokio::time::timeout(EXPIRY_INTERVAL, retired_count.changed())
                    .await
                    .is_err()
                {
                    cache.evict_payloads();
                    continue;
                }
                let count = *retired_count.borrow_and_update();
                writer.write_u64(count).await?;
            }
        };
        tokio::select! {
            result = read_payloads => result,
            result = announce_retirements => result,
        }
    }

    /// Returns `stream` with the references in its input replaced by their payloads.
    pub fn expand_references(self: Arc<Self>, stream: Stream) -> LinkConnection {
        let (reader, writer) = tokio::io::split(stream);
        let progress = Arc::<Notify>::default();
        let state = (self.clone(), reader, progress.clone());
        let blocks = stream::try_unfold(state, |(link, mut reader, progress)| async {
            let block = match reader.read_u32().await? {
                0 => {
                    let payload = link.wait_for_payload(reader.read_u64().await?);
                    (link.activity)
                        .report_during(payload, || progress.notify_one())
                        .await?
                }
                length => read_literal(&mut reader, length).await?,
            };
            io::Result::Ok(Some((block, (link, reader, progress))))
        });
        LinkConnection {
            reader: StreamReader::new(Box::pin(blocks)),
            writer,
            progress,
            flow_control: Arc::default(),
            payloads: self,
        }
    }

    async fn wait_for_payload(&self, number: u64) -> io::Result<Bytes> {
        let mut updates = self.received.subscribe();
        let has_arrived =
            |received: &ReceivedPayloads| received.is_closed || number < received.get_count();
        let received = updates
            .wait_for(has_arrived)
            .await
            .map_err(io::Error::other)?;
        let payload = (number.checked_sub(received.first_number))
            .and_then(|index| received.payloads.get(index as usize));
        payload
            .cloned()
            .ok_or_else(|| io::Error::other(format!("payload {number} is no longer cached")))
    }
}

struct CacheEntry {
    link: Arc<PayloadReceiver>,
    byte_count: usize,
    arrival_time: Instant,
}

#[derive(Default)]
struct CacheQueue {
    entries: VecDeque<CacheEntry>,
    byte_count: usize,
}

impl CacheQueue {
    fn push_entry(&mut self, entry: CacheEntry) {
        self.byte_count += entry.byte_count;
        self.entries.push_back(entry);
    }

    fn pop_excess(&mut self, max_bytes: usize, max_age: Duration) -> Option<CacheEntry> {
        let is_excess = |oldest: &mut CacheEntry| {
            self.byte_count > max_bytes || oldest.arrival_time.elapsed() > max_age
        };
        let entry = self.entries.pop_front_if(is_excess)?;
        self.byte_count -= entry.byte_count;
        Some(entry)
    }
}

/// The first-in, first-out memory limit of all of a node's links. A payload is first *retired*: its
/// sender is told to forget it. It stays a while for the references that are on their way.
pub(super) struct PayloadCache {
    capacity_bytes: usize,
    /// The active and the retired payloads.
    queues: Mutex<[CacheQueue; 2]>,
}

impl PayloadCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            queues: Mutex::default(),
        }
    }

    fn add_payload(&self, link: Arc<PayloadReceiver>, byte_count: usize) {
        self.queues.lock()[0].push_entry(CacheEntry {
            link,
            byte_count,
            arrival_time: Instant::now(),
        });
        self.evict_payloads();
    }

    fn evict_payloads(&self) {
        let ([active, retired], retired_bytes) =
            (&mut *self.queues.lock(), self.capacity_bytes / 8);
        while let Some(entry) =
            active.pop_excess(self.capacity_bytes - retired_bytes, MAX_PAYLOAD_AGE)
        {
            entry.link.retired_count.send_modify(|count| *count += 1);
            retired.push_entry(entry);
        }
        while let Some(entry) = retired.pop_excess(retired_bytes, 2 * MAX_PAYLOAD_AGE) {
            entry.link.received.send_if_modified(|received| {
                received.payloads.pop_front();
                received.first_number += 1;
                false
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn payload_is_sent_again_only_after_its_eviction() {
        let [(payload_near, payload_far), (mut near, far)] =
            [(); 2].map(|()| tokio::io::duplex(1 << 20));
        let sender = PayloadSender::start(Box::new(payload_near));
        let receiver = PayloadReceiver::start(
            Box::new(payload_far),
            PayloadCache::new(16 * MAX_BLOCK_BYTES).into(),
            LinkActivity::new(Duration::ZERO),
        );
        let mut client_stream = receiver.expand_references(Box::new(far)).reader;
        let mut sent_counts = Vec::new();
        for value in [0, 0].into_iter().chain(1..=20).chain([20, 0]) {
            let payload = Bytes::from([vec![value; BLOCK_BYTES], vec![!value; 2000]].concat());
            let mut buffer = WriteBuffer {
                inline: b"<>".to_vec(),
                shared: vec![(1, payload.clone())],
            };
            sender.replace_payloads(&mut buffer).await.unwrap();
            assert!(buffer.write_to(&mut near).await.unwrap() < 50);
            let mut received = vec![0; payload.len() + 2];
            client_stream.read_exact(&mut received).await.unwrap();
            assert!(received == [b"<", &payload[..], b">"].concat());
            let sent = sender.sent.lock();
            sent_counts.push(sent.first_number + sent.hashes.len() as u64);
        }
        assert_eq!(
            (&sent_counts[..3], &sent_counts[21..]),
            (&[2, 2, 4][..], &[42, 42, 44][..])
        );
    }
}
