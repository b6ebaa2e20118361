//! The bytes of node protocol 5.

use crate::*;

fn build_request(request: ControlRequest) -> Message {
    Message::ControlRequest(Box::new(request))
}

#[test]
fn match_golden_bytes() {
    let volume_id = VolumeId(1);
    let stream_id = StreamId { epoch: Epoch(2), generation: AttachmentGeneration(3), sequence: 4 };
    let body = GuestRequestBody::Operation { sequence: 5, operation: Operation::Read { offset: 6, length: 7 } };
    let deletion = ControlCommand::VolumeDeleted {
        timeline_id: Default::default(),
        cluster_id: ClusterId(2),
        volume_id,
        revision: Revision(3),
    };
    let cases: [(Message, &[u8]); 4] = [
        (Message::GuestRequest(GuestRequest { volume_id, stream_id, body }), &[0, 1, 2, 3, 4, 2, 5, 0, 6, 7]),
        (build_request(ControlRequest::GetVolume { volume_id }), &[7, 4, 0x82, 19, 0x81, 1]),
        (Message::ControlCommand(Box::new(deletion)), &[8, 7, 0x82, 4, 0x84, 2, 1, 3, 0]),
        (Message::Ping, &[9]),
    ];
    for (message, expected) in cases {
        assert_eq!(postcard::to_stdvec(&message).unwrap(), expected);
        assert_eq!(postcard::from_bytes(expected), Ok(message));
    }
}

#[test]
fn skip_unknown_field_of_control_message() {
    let expected = build_request(ControlRequest::GetVolume { volume_id: VolumeId(1) });
    assert_eq!(postcard::from_bytes(&[7, 7, 0x82, 19, 0x82, 1, 0x82, 5, 6]), Ok(expected));
}

#[test]
fn default_absent_optional_field() {
    let expected = build_request(ControlRequest::ListVolumes { request_id: 1, name: None });
    assert_eq!(postcard::from_bytes(&[7, 4, 0x82, 15, 0x81, 1]), Ok(expected));
}

#[test]
fn skip_unknown_delay_cause() {
    let bytes = [0x84, 0xa1, 0x82, 23, 0x80, 1, 0x84, 0, 0, 0, 0, 0xf6, 0x80];
    assert_eq!(encoding::decode_tagged::<PerformanceReport>(&bytes).unwrap(), PerformanceReport::default());
}
