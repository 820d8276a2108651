//! A buffer for vectored writes that does not copy large payloads.

use std::io::{self, IoSlice};
use std::time::Duration;

use bytes::Bytes;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::transport::run_with_timeout;

/// A receiver that accepts no byte for this long is disconnected.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the memory of an idle connection.
const MAX_RETAINED_BYTES: usize = 2048;

#[derive(Default)]
pub(crate) struct WriteBuffer {
    /// Headers and small payloads.
    pub inline: Vec<u8>,
    /// Large payloads, each with the offset in `inline` at which it is sent, in ascending order.
    pub shared: Vec<(usize, Bytes)>,
}

impl WriteBuffer {
    /// Writes and clears the buffer. Returns the number of bytes written.
    pub async fn write_to(&mut self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<usize> {
        let mut slices = self.list_slices();
        let byte_count = slices.iter().map(|slice| slice.len()).sum();
        let mut remaining = &mut slices[..];
        while !remaining.is_empty() {
            match run_with_timeout(WRITE_TIMEOUT, writer.write_vectored(remaining)).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written_bytes => IoSlice::advance_slices(&mut remaining, written_bytes),
            }
        }
        run_with_timeout(WRITE_TIMEOUT, writer.flush()).await?;
        self.inline.clear();
        self.inline.shrink_to(MAX_RETAINED_BYTES);
        self.shared = Vec::new();
        Ok(byte_count)
    }

    fn list_slices(&self) -> Vec<IoSlice<'_>> {
        let mut slices = Vec::with_capacity(2 * self.shared.len() + 1);
        let mut start = 0;
        for (offset, payload) in &self.shared {
            slices.extend([&self.inline[start..*offset], payload].map(IoSlice::new));
            start = *offset;
        }
        slices.push(IoSlice::new(&self.inline[start..]));
        slices.retain(|slice| !slice.is_empty());
        slices
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn partial_writes_preserve_the_order_of_inline_and_shared_bytes() {
        let mut buffer = WriteBuffer {
            inline: b"cdij".to_vec(),
            shared: vec![
                (0, "ab".into()),
                (2, "ef".into()),
                (2, "gh".into()),
                (4, "k".into()),
            ],
        };
        let (mut writer, mut reader) = tokio::io::duplex(3);
        let mut received = [0; 11];
        let (written, read) = tokio::join!(
            buffer.write_to(&mut writer),
            reader.read_exact(&mut received)
        );
        assert_eq!((written.unwrap(), read.unwrap()), (11, 11));
        assert_eq!(&received, b"abcdefghijk");
        assert_eq!(buffer.write_to(&mut writer).await.unwrap(), 0);
    }
}
