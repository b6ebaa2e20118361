//! The client's side of the fixed newstyle negotiation.

use std::io::{Read, Write};

use super::{ClientError, check_field, read_array, read_u32, read_u64};
use crate::constants::*;

const MAX_OPTION_REPLY_LENGTH: u32 = 64 << 10;

/// Handshake options, each with its data.
pub(super) type OptionList = Vec<(u32, Vec<u8>)>;

/// Starts the fixed newstyle handshake.
pub(super) fn exchange_greetings(reader: &mut impl Read, writer: &mut impl Write) -> Result<(), ClientError> {
    check_field("handshake_magic", read_u64(reader)?, SERVER_MAGIC)?;
    check_field("option_magic", read_u64(reader)?, OPTION_MAGIC)?;
    let _handshake_flags: [u8; 2] = read_array(reader)?;
    Ok(writer.write_all(&FLAG_FIXED_NEWSTYLE.to_be_bytes())?)
}

fn send_option(writer: &mut impl Write, option: u32, data: &[u8]) -> Result<(), ClientError> {
    let fields: [&[u8]; 4] =
        [&OPTION_MAGIC.to_be_bytes(), &option.to_be_bytes(), &(data.len() as u32).to_be_bytes(), data];
    writer.write_all(&fields.concat())?;
    Ok(writer.flush()?)
}

/// `reader` must be unbuffered, so that no byte from before the TLS handshake counts as authenticated.
pub(super) fn request_tls(reader: &mut impl Read, writer: &mut impl Write) -> Result<(), ClientError> {
    send_option(writer, OPT_STARTTLS, &[])?;
    check_field("starttls_reply_type", read_option_reply(reader, OPT_STARTTLS)?.0.into(), REP_ACK.into())
}

/// Ends the handshake with `options` and NBD_OPT_GO, and returns the export's size and transmission flags.
pub(super) fn negotiate_export(
    reader: &mut impl Read,
    writer: &mut impl Write,
    export: &str,
    mut options: OptionList,
) -> Result<(u64, u16), ClientError> {
    options.push((OPT_GO, encode_export_request(export)));
    let mut export_info = None;
    for (option, data) in options {
        send_option(writer, option, &data)?;
        loop {
            match read_option_reply(reader, option)? {
                (REP_INFO, payload) if payload.starts_with(&INFO_EXPORT.to_be_bytes()) => {
                    let fields = &mut &payload[2..];
                    export_info = Some((read_u64(fields)?, u16::from_be_bytes(read_array(fields)?)))
                }
                (REP_INFO | REP_META_CONTEXT, _) => {}
                (REP_ACK, _) => break,
                (reply_type, payload) if reply_type & REP_FLAG_ERROR != 0 => {
                    let message = String::from_utf8_lossy(&payload).into_owned();
                    return Err(ClientError::ExportRefused { export: export.to_owned(), reply_type, message });
                }
                (reply_type, _) => {
                    return Err(ClientError::InvalidField { field: "reply_type", value: reply_type.into() });
                }
            }
        }
    }
    export_info.ok_or(ClientError::InvalidField { field: "reply_type", value: REP_ACK.into() })
}

/// Returns the reply's type and payload.
fn read_option_reply(reader: &mut impl Read, option: u32) -> Result<(u32, Vec<u8>), ClientError> {
    check_field("option_reply_magic", read_u64(reader)?, OPTION_REPLY_MAGIC)?;
    check_field("option", read_u32(reader)?.into(), option.into())?;
    let reply_type = read_u32(reader)?;
    let length = read_u32(reader)?;
    if length > MAX_OPTION_REPLY_LENGTH {
        return Err(ClientError::InvalidField { field: "option_reply_length", value: length.into() });
    }
    let mut payload = vec![0; length as usize];
    reader.read_exact(&mut payload)?;
    Ok((reply_type, payload))
}

/// Returns the data of NBD_OPT_INFO or NBD_OPT_GO.
pub(super) fn encode_export_request(export: &str) -> Vec<u8> {
    [encode_string(export), 0u16.to_be_bytes().into()].concat()
}

pub(super) fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}
