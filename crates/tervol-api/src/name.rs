//! Validation of the names that appear in paths of the API.

use crate::ApiError;

const MAX_NAME_LENGTH: usize = 64;
/// A gateway's name is as long as a certificate permits.
const MAX_GATEWAY_NAME_LENGTH: usize = 238;

pub fn validate_grant(gateway: &str, pattern: &str) -> Result<(), ApiError> {
    let is_gateway_valid = gateway.len() <= MAX_GATEWAY_NAME_LENGTH
        && gateway.contains(|character: char| character != '.')
        && gateway.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
    let is_pattern_valid = pattern == "*" || validate_name(pattern.strip_suffix('*').unwrap_or(pattern)).is_ok();
    let reason = match (is_gateway_valid, is_pattern_valid) {
        (true, true) => return Ok(()),
        (false, _) => format!("gateway={gateway:?} is not a name of letters, digits, '-', '_' and '.'"),
        (_, false) => format!("pattern={pattern:?} is neither a volume name nor a prefix followed by '*'"),
    };
    Err(ApiError::MalformedRequest { reason })
}

/// Names appear unescaped in URIs and on command lines.
pub fn validate_name(name: &str) -> Result<(), ApiError> {
    let is_valid = name.len() <= MAX_NAME_LENGTH
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
    is_valid.then_some(()).ok_or_else(|| ApiError::InvalidName { name: name.to_owned() })
}

pub fn validate_snapshot_name(name: &str) -> Result<(), ApiError> {
    validate_name(name).map_err(|_| ApiError::InvalidSnapshotName { name: name.to_owned() })
}

/// A node's name is valid in a certificate, so it needs no escaping in a URL.
pub fn validate_node_name(name: &str) -> Result<(), ApiError> {
    let is_valid = name.contains(|character: char| character != '.')
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "._-".contains(character));
    is_valid
        .then_some(())
        .ok_or_else(|| ApiError::MalformedRequest { reason: format!("name={name:?} is not a valid node name") })
}
