//! Runs the TLS handshake with rustls, and hands the connection to the record layer.

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::keys::{HEADER_BYTES, SessionKeys, convert_tls_error};
use super::record::{RecordLayer, get_record_bytes};

type ProcessRecords<Data> =
    for<'c, 'i> fn(&'c mut UnbufferedConnectionCommon<Data>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Data>;

pub(crate) struct TlsStream {
    pub socket: TcpStream,
    pub records: RecordLayer,
    /// Decrypted, but not yet read.
    pub plaintext: Vec<u8>,
}

impl TlsStream {
    /// `inspect` sees the finished handshake, including the peer's certificates.
    pub async fn connect<T>(
        mut socket: TcpStream,
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
        inspect: impl FnOnce(&CommonState) -> T,
    ) -> io::Result<(Self, T)> {
        let mut tls = UnbufferedClientConnection::new(config, name).map_err(convert_tls_error)?;
        run_handshake(&mut socket, &mut tls, |tls, input| tls.process_tls_records(input)).await?;
        let output = inspect(&tls);
        let records = RecordLayer::new(SessionKeys::from_connection(tls.dangerous_into_kernel_connection())?);
        Ok((Self { socket, records, plaintext: Vec::new() }, output))
    }

    pub async fn accept<T>(
        mut socket: TcpStream,
        config: Arc<ServerConfig>,
        inspect: impl FnOnce(&CommonState) -> T,
    ) -> io::Result<(Self, T)> {
        let mut tls = UnbufferedServerConnection::new(config).map_err(convert_tls_error)?;
        run_handshake(&mut socket, &mut tls, |tls, input| tls.process_tls_records(input)).await?;
        let output = inspect(&tls);
        let records = RecordLayer::new(SessionKeys::from_connection(tls.dangerous_into_kernel_connection())?);
        Ok((Self { socket, records, plaintext: Vec::new() }, output))
    }

    pub async fn write_bytes(&mut self, data: &[u8]) -> io::Result<()> {
        self.records.write_plaintext(data);
        self.records.seal_staged_bytes();
        let output = &mut self.records.output;
        self.socket.write_all(output.get_bytes()).await?;
        output.consume_bytes(output.get_bytes().len());
        Ok(())
    }

    /// Appends to `plaintext` until it has at least `byte_count` bytes. Cancel-safe.
    pub async fn fill_plaintext(&mut self, byte_count: usize) -> io::Result<&[u8]> {
        while self.plaintext.len() < byte_count {
            let mut ciphertext = [0; 256];
            let read_bytes = self.socket.read(&mut ciphertext).await?;
            if read_bytes == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.records.open_records(&mut ciphertext[..read_bytes], |data| {
                self.plaintext.extend_from_slice(data);
                Ok(())
            })?;
        }
        Ok(&self.plaintext)
    }

    pub async fn read_bytes<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let bytes = *self.fill_plaintext(N).await?.first_chunk().expect("the plaintext has N bytes");
        self.plaintext.drain(..N);
        Ok(bytes)
    }
}

/// Reads one record at a time, so that the records after the handshake stay in the socket.
async fn run_handshake<Data>(
    socket: &mut TcpStream,
    tls: &mut UnbufferedConnectionCommon<Data>,
    process_records: ProcessRecords<Data>,
) -> io::Result<()> {
    let mut input = Vec::new();
    let mut output = Vec::new();
    loop {
        let mut result = Ok(true);
        while matches!(result, Ok(true)) {
            result = advance_handshake(tls, process_records, &mut input, &mut output);
        }
        // After an error, only the queued alert may be taken from rustls. It tells the peer why it was refused.
        while result.is_err()
            && tls.wants_write()
            && advance_handshake(tls, process_records, &mut input, &mut output).is_ok()
        {}
        result.and(socket.write_all(&std::mem::take(&mut output)).await)?;
        if !tls.is_handshaking() {
            return Ok(());
        }
        let start = input.len();
        input.resize(start + HEADER_BYTES, 0);
        socket.read_exact(&mut input[start..]).await?;
        input.resize(start + get_record_bytes(&input[start..])?, 0);
        socket.read_exact(&mut input[start + HEADER_BYTES..]).await?;
    }
}

/// Consumes `input` or appends a reply to `output`. Returns false if more input is needed.
fn advance_handshake<Data>(
    tls: &mut UnbufferedConnectionCommon<Data>,
    process_records: ProcessRecords<Data>,
    input: &mut Vec<u8>,
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    let UnbufferedStatus { discard, state } = process_records(tls, input);
    let can_continue = match state.map_err(convert_tls_error)? {
        ConnectionState::EncodeTlsData(mut data) => {
            let start = output.len();
            while let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut output[start..]) {
                output.resize(start + size.required_size, 0);
            }
            true
        }
        ConnectionState::TransmitTlsData(data) => {
            data.done();
            true
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => false,
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    };
    input.drain(..discard);
    Ok(can_continue)
}

#[cfg(test)]
pub(crate) mod tests {
    use rand::prelude::*;
    use tokio::net::TcpListener;
    use tokio_rustls::{TlsAcceptor, client, server};

    use super::*;
    use crate::pki::{CertificateAuthority, Identity, Role, get_server_name};

    fn build_configs() -> (Arc<ClientConfig>, Arc<ServerConfig>) {
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(&Identity::new("a", Role::Server), &[]).unwrap();
        (credentials.build_client_config(Role::Server).into(), credentials.build_server_config().into())
    }

    async fn connect_sockets() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (TcpStream::connect(listener.local_addr().unwrap()).await.unwrap(), listener.accept().await.unwrap().0)
    }

    async fn dial_rustls() -> (TlsStream, server::TlsStream<TcpStream>) {
        let (client_config, server_config) = build_configs();
        let (dialed, accepted) = connect_sockets().await;
        let connect = TlsStream::connect(dialed, client_config, get_server_name(Role::Server), |_| ());
        let ((stream, ()), peer) =
            tokio::try_join!(connect, TlsAcceptor::from(server_config).accept(accepted)).unwrap();
        (stream, peer)
    }

    async fn accept_rustls() -> (TlsStream, client::TlsStream<TcpStream>) {
        let (client_config, server_config) = build_configs();
        let (dialed, accepted) = connect_sockets().await;
        let connect = tokio_rustls::TlsConnector::from(client_config).connect(get_server_name(Role::Server), dialed);
        let ((stream, ()), peer) =
            tokio::try_join!(TlsStream::accept(accepted, server_config, |_| ()), connect).unwrap();
        (stream, peer)
    }

    /// Both ends often update their keys. The peer also requests an update in return.
    async fn echo_through_rustls(mut stream: TlsStream, mut peer: tokio_rustls::TlsStream<TcpStream>) {
        stream.records.keys.max_record_count = 4;
        let random = &mut StdRng::seed_from_u64(1);
        for length in [1, 16_383, 16_384, 16_385, 32_768, 100_000].into_iter().chain(2..40) {
            let mut expected = vec![0; length];
            random.fill_bytes(&mut expected[..length / 2]);
            let (head, tail) = expected.split_at(random.random_range(0..length));
            stream.records.write_plaintext(head);
            let mut received = vec![0; length];
            tokio::try_join!(stream.write_bytes(tail), peer.read_exact(&mut received)).unwrap();
            assert_eq!(received, expected, "length={length}");
            match &mut peer {
                _ if random.random() => {}
                tokio_rustls::TlsStream::Client(peer) => peer.get_mut().1.refresh_traffic_keys().unwrap(),
                tokio_rustls::TlsStream::Server(peer) => peer.get_mut().1.refresh_traffic_keys().unwrap(),
            }
            let send = async { peer.write_all(&expected).await.and(peer.flush().await) };
            tokio::try_join!(send, stream.fill_plaintext(length)).unwrap();
            assert_eq!(std::mem::take(&mut stream.plaintext), expected, "length={length}");
        }
        peer.shutdown().await.unwrap();
        assert_eq!(stream.fill_plaintext(1).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }

    #[tokio::test]
    async fn exchange_data_with_rustls_across_key_updates() {
        let (stream, peer) = dial_rustls().await;
        echo_through_rustls(stream, peer.into()).await;
        let (stream, peer) = accept_rustls().await;
        echo_through_rustls(stream, peer.into()).await;
    }

    pub async fn connect_streams() -> (TlsStream, TlsStream) {
        let (client_config, server_config) = build_configs();
        let (dialed, accepted) = connect_sockets().await;
        let connect = TlsStream::connect(dialed, client_config, get_server_name(Role::Server), |_| ());
        let (client, server) = tokio::try_join!(connect, TlsStream::accept(accepted, server_config, |_| ())).unwrap();
        (client.0, server.0)
    }

    async fn connect_layers() -> (RecordLayer, RecordLayer) {
        let (client, server) = connect_streams().await;
        (client.records, server.records)
    }

    fn seal_record(sender: &mut RecordLayer, content: &[u8]) -> Vec<u8> {
        sender.write_plaintext(content);
        sender.seal_staged_bytes();
        std::mem::take(&mut sender.output).get_bytes().to_vec()
    }

    #[tokio::test]
    async fn deliver_nothing_from_a_changed_record() {
        // The content, its type and the tag have 21 bytes.
        for index in 0..HEADER_BYTES + 21 {
            let (mut sender, mut receiver) = connect_layers().await;
            let mut input = seal_record(&mut sender, b"data");
            input[index] ^= 1;
            // Completes a record whose length has grown.
            input.extend(seal_record(&mut sender, &[7; 1000]));
            let result = receiver.open_records(&mut input, |data| panic!("index={index} delivered data={data:?}"));
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::InvalidData, "index={index}");
        }
    }

    #[tokio::test]
    async fn send_an_alert_for_a_refused_certificate() {
        let (_, server_config) = build_configs();
        let (client_config, _) = build_configs();
        let (dialed, accepted) = connect_sockets().await;
        let connect = TlsStream::connect(dialed, client_config, get_server_name(Role::Server), |_| ());
        let (client, server) = tokio::join!(connect, TlsStream::accept(accepted, server_config, |_| ()));
        assert!(client.err().unwrap().to_string().contains("certificate"));
        assert!(server.err().unwrap().to_string().contains("alert"));
    }

    #[tokio::test]
    async fn refuse_a_repeated_record() {
        let (mut sender, mut receiver) = connect_layers().await;
        let mut input = seal_record(&mut sender, b"data").repeat(2);
        let mut received = Vec::new();
        let result = receiver.open_records(&mut input, |data| io::Write::write_all(&mut received, data));
        assert_eq!((result.unwrap_err().kind(), &received[..]), (io::ErrorKind::InvalidData, &b"data"[..]));
    }
}
