//! The parsers of key files, and of a backup repository's objects and their names.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| tervol_backup::fuzz_parsers(input));
