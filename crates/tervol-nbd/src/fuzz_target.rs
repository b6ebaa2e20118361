//! Checks of the sans-I/O parsers: no input causes a panic or unbounded buffering, and the result does not depend on
//! how the input is fragmented.

use bytes::{Buf, BufMut, BytesMut};

use crate::context::MetaContext;
use crate::handshake::{Handshake, Step};
use crate::request::{Request, RequestParser};
use crate::wire::Negotiated;
use crate::{Bitmap, Command, MAX_PAYLOAD_BYTES, ProtocolError};

pub(crate) const SIZE_BYTES: u64 = 1 << 40;

/// Parses `input` as a handshake and as requests.
#[cfg(fuzzing)]
pub fn check_input(input: &[u8], fragment_bytes: usize) {
    let _ = check_handshake(input, fragment_bytes);
    check_requests(input, fragment_bytes);
}

pub(crate) fn check_handshake(input: &[u8], fragment_bytes: usize) -> Result<Option<Negotiated>, ProtocolError> {
    let expected = run_handshake(input, usize::MAX);
    assert_eq!(run_handshake(input, fragment_bytes), expected);
    expected.1
}

pub(crate) fn check_requests(input: &[u8], fragment_bytes: usize) -> Vec<Request> {
    let expected = parse_requests(input, usize::MAX);
    assert!(parse_requests(input, fragment_bytes) == expected, "fragment_bytes={fragment_bytes}");
    for request in &expected.0 {
        let Request::Valid(header, command) = request else { continue };
        assert!(u128::from(header.offset) + u128::from(header.length) <= SIZE_BYTES.into());
        assert_eq!(header.length == 0, *command == Command::Flush);
        assert!(header.get_memory_bytes() <= MAX_PAYLOAD_BYTES.into());
        if let Command::Write { data, .. } = command {
            assert_eq!(data.len(), header.length as usize);
        }
    }
    expected.0
}

fn run_handshake(input: &[u8], fragment_bytes: usize) -> (Vec<u8>, Result<Option<Negotiated>, ProtocolError>) {
    let mut handshake = Handshake::new();
    let mut buffer = BytesMut::new();
    for fragment in input.chunks(fragment_bytes) {
        buffer.put_slice(fragment);
        loop {
            match handshake.parse_step(&mut buffer) {
                Ok(None) => break,
                Ok(Some(Step::Continue | Step::StartTls)) => {}
                Ok(Some(Step::FindContexts(query))) => {
                    handshake.answer_contexts(query, Ok(vec![Bitmap { name: "old".to_owned(), id: 1 }]))
                }
                Ok(Some(Step::List)) => handshake.answer_list(Ok(vec!["db".to_owned()])),
                Ok(Some(Step::Describe(query))) => _ = handshake.answer_export(&query, SIZE_BYTES, false, true),
                Ok(Some(Step::Open(query))) => {
                    let negotiated = handshake.answer_export(&query, SIZE_BYTES, query.name.contains('@'), true);
                    return (handshake.output, Ok(Some(negotiated)));
                }
                Ok(Some(Step::Abort)) => return (handshake.output, Ok(None)),
                Err(error) => return (handshake.output, Err(error)),
            }
        }
        assert!(buffer.len() < (64 << 10) + 16, "buffered_bytes={}", buffer.len());
    }
    (handshake.output, Ok(None))
}

fn parse_requests(mut input: &[u8], fragment_bytes: usize) -> (Vec<Request>, Option<ProtocolError>) {
    let negotiated = Negotiated {
        size_bytes: SIZE_BYTES,
        is_read_only: false,
        has_structured_replies: true,
        contexts: vec![MetaContext::Allocation],
    };
    let mut parser = RequestParser::new(negotiated, BytesMut::new());
    let mut requests = Vec::new();
    loop {
        match parser.parse_request() {
            Ok(Some(request)) => requests.push(request),
            Ok(None) if input.is_empty() => return (requests, None),
            Ok(None) => {
                let mut buffer = parser.get_receive_buffer();
                assert!((1..=MAX_PAYLOAD_BYTES as usize).contains(&buffer.remaining_mut()));
                buffer.put((&mut input).take(fragment_bytes.min(buffer.remaining_mut())));
            }
            Err(error) => return (requests, Some(error)),
        }
    }
}
