//! Export names of the form `VOLUME+TOKEN`. Clients share a volume only if they have the same token, or all have none.

pub(crate) const TOKEN_SEPARATOR: char = '+';
/// In place of a token: the client leaves the right to write to others, and never forces an attachment.
pub const READ_ONLY_SUFFIX: &str = "+read-only";
/// In place of a token: on a gateway with `force_attach`, the client also lifts that gateway's fence.
pub(crate) const FORCE_SUFFIX: &str = "+force";

pub fn format_locked_name(volume_name: &str, token: u64) -> String {
    format!("{volume_name}{TOKEN_SEPARATOR}{token}")
}

/// Returns the volume's name and the token. A name with an invalid token is returned whole, and names no volume.
pub(crate) fn split_locked_name(name: &str) -> (&str, Option<u64>) {
    let parse_token = |(volume_name, token): (_, &str)| Some((volume_name, Some(token.parse().ok()?)));
    name.split_once(TOKEN_SEPARATOR).and_then(parse_token).unwrap_or((name, None))
}
