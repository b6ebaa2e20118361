//! The parser of export names.
#![no_main]

use tervol_protocol::{ExportMode, ExportName};

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(name) = text.parse::<ExportName>() {
        assert!(text.starts_with(&name.volume) && !name.volume.contains(['@', '+', ':']));
        assert_eq!(name.find_token().is_some(), name.mode == ExportMode::Token);
        assert_eq!(name.to_string().parse(), Ok(name));
    }
});
