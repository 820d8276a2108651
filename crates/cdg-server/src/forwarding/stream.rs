//! An HTTP/2 stream as a byte stream.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::{TryFutureExt, TryStreamExt, stream};
use h2::{FlowControl, RecvStream, SendStream};
use tokio::io::AsyncWrite;
use tokio_util::io::StreamReader;

use crate::transport::Stream;

/// `registration` is dropped with the stream.
pub(super) fn create_stream(
    sender: SendStream<Bytes>,
    receiver: impl Future<Output = Result<RecvStream, h2::Error>> + Send + 'static,
    registration: Option<Arc<FlowControl>>,
) -> Stream {
    let read_chunks = |mut receiver: RecvStream| {
        stream::poll_fn(move |context| {
            let chunk = ready!(receiver.poll_data(context));
            if let Some(Ok(bytes)) = &chunk {
                receiver.flow_control().release_capacity(bytes.len())?;
            }
            Poll::Ready(chunk)
        })
    };
    let chunks = receiver.map_ok(read_chunks).try_flatten_stream();
    let reader = StreamReader::new(Box::pin(chunks.map_err(io::Error::other)));
    Box::new(tokio::io::join(
        reader,
        StreamWriter {
            sender,
            _registration: registration,
        },
    ))
}

struct StreamWriter {
    sender: SendStream<Bytes>,
    _registration: Option<Arc<FlowControl>>,
}

impl AsyncWrite for StreamWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.sender.reserve_capacity(bytes.len());
        while self.sender.capacity() == 0 && !bytes.is_empty() {
            ready!(self.sender.poll_capacity(context))
                .ok_or(io::ErrorKind::BrokenPipe)?
                .map_err(io::Error::other)?;
        }
        let byte_count = self.sender.capacity().min(bytes.len());
        let chunk = Bytes::copy_from_slice(&bytes[..byte_count]);
        self.sender
            .send_data(chunk, false)
            .map_err(io::Error::other)?;
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        let result = self.sender.send_data(Bytes::new(), true);
        Poll::Ready(result.map_err(io::Error::other))
    }
}
