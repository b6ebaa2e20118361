//! The text that passes a new generation from `credentials revoke` or `reserve-generation` to `credentials issue`.
//!
//! Credentials of a generation that the controllers do not know would survive the next revocation. The code therefore has
//! a checksum over the holder and the generation, which refuses a guess, a typing error and the code of another name.

use anyhow::{Context, Result};
use tervol_transport::Identity;

pub fn format_generation_code(identity: &Identity, generation: u16) -> String {
    let checksum = blake3::hash(format!("{} {generation}", identity.get_holder()).as_bytes());
    format!("{generation}-{}", &checksum.to_hex()[..8])
}

pub fn parse_generation_code(identity: &Identity, code: &str) -> Result<u16> {
    let generation = code.split_once('-').and_then(|(generation, _)| generation.parse().ok());
    let is_match = |generation: &u16| format_generation_code(identity, *generation).eq_ignore_ascii_case(code);
    generation.filter(is_match).with_context(|| {
        format!("generation={code:?} is not a code of {identity}: copy it from `tervol credentials list-revoked`")
    })
}

#[cfg(test)]
mod tests {
    use tervol_transport::Role;

    use super::*;

    #[test]
    fn accept_only_the_code_of_the_same_holder_and_generation() {
        let identity = Identity::new("alice", Role::Admin);
        let code = format_generation_code(&identity, 1);
        assert_eq!(parse_generation_code(&identity, &code.to_uppercase()).unwrap(), 1);
        for other in [Identity::new("bob", Role::Admin), Identity::new("alice", Role::Gateway)] {
            assert!(parse_generation_code(&other, &code).is_err());
        }
        for (index, character) in (0..code.len()).flat_map(|index| "029-xé".chars().map(move |other| (index, other))) {
            let edited = format!("{}{character}{}", &code[..index], &code[index + 1..]);
            assert_eq!(parse_generation_code(&identity, &edited).is_ok(), edited == code, "code={edited}");
            assert!(parse_generation_code(&identity, &code[..index]).is_err());
        }
    }
}
