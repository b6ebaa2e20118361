//! Turns the bytes of a socket into frames.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::Context;

use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use crate::frame::{Frame, FrameDecoder};
use crate::record::RecordOpener;

pub(crate) struct FrameOpener {
    opener: RecordOpener,
    pub decoder: FrameDecoder,
}

fn decode_plaintext(decoder: &mut FrameDecoder, data: &[u8], frames: &mut Vec<Frame>) -> io::Result<()> {
    decoder.decode(data, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

impl FrameOpener {
    /// An empty `ciphertext` is the end of the stream.
    pub fn open_records(&mut self, ciphertext: &mut [u8], frames: &mut Vec<Frame>) -> io::Result<()> {
        if ciphertext.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.opener.open_records(ciphertext, |data| decode_plaintext(&mut self.decoder, data, frames))
    }
}

pub(crate) struct FrameReader {
    pub socket: OwnedReadHalf,
    pub opener: FrameOpener,
    /// What the handshake decrypted after the hello.
    pub early_plaintext: Vec<u8>,
}

impl FrameReader {
    pub fn new(socket: OwnedReadHalf, opener: RecordOpener, early_plaintext: Vec<u8>) -> Self {
        Self { socket, opener: FrameOpener { opener, decoder: FrameDecoder::default() }, early_plaintext }
    }

    pub fn read_frames(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
        frames: &mut Vec<Frame>,
    ) -> io::Result<usize> {
        decode_plaintext(&mut self.opener.decoder, &std::mem::take(&mut self.early_plaintext), frames)?;
        let mut read_bytes = 0;
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while read_bytes < buffer.len() {
            let mut ciphertext = ReadBuf::new(&mut buffer[read_bytes..]);
            if Pin::new(&mut self.socket).poll_read(context, &mut ciphertext)?.is_pending() {
                break;
            }
            read_bytes += ciphertext.filled().len();
            self.opener.open_records(ciphertext.filled_mut(), frames)?;
        }
        Ok(read_bytes)
    }
}
