//! The receiving direction of a connection: turns the bytes of its socket into frames.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::Context;

use tervol_protocol::Message;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use super::frame::FrameDecoder;
use crate::tls::RecordLayer;

pub(super) struct Receiver {
    socket: OwnedReadHalf,
    decoder: FrameDecoder,
    /// What the handshake decrypted after the hello.
    early_plaintext: Vec<u8>,
}

impl Receiver {
    pub fn new(socket: OwnedReadHalf, early_plaintext: Vec<u8>) -> Self {
        Self { socket, decoder: FrameDecoder::default(), early_plaintext }
    }

    /// Returns how much of the partly received frames is still to come.
    pub fn get_missing_bytes(&self) -> usize {
        self.decoder.get_missing_bytes()
    }

    pub fn get_socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    /// Returns the count of bytes read. After less than `buffer.len()`, further input wakes `context`.
    pub fn read_frames(
        &mut self,
        context: &mut Context,
        records: &mut RecordLayer,
        buffer: &mut [u8],
        frames: &mut Vec<Message>,
    ) -> io::Result<usize> {
        let mut decode_plaintext = |data: &[u8]| {
            self.decoder.decode(data, frames).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
        };
        decode_plaintext(&std::mem::take(&mut self.early_plaintext))?;
        let mut read_bytes = 0;
        // A short read clears tokio's readiness, so the next poll registers the waker without a system call.
        while read_bytes < buffer.len() {
            let mut ciphertext = ReadBuf::new(&mut buffer[read_bytes..]);
            if Pin::new(&mut self.socket).poll_read(context, &mut ciphertext)?.is_pending() {
                break;
            }
            if ciphertext.filled().is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            read_bytes += ciphertext.filled().len();
            records.open_records(ciphertext.filled_mut(), &mut decode_plaintext)?;
        }
        Ok(read_bytes)
    }
}
