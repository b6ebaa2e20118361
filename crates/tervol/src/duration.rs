//! Durations on the command line and in configuration files.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Deserializer};

pub use humantime_serde::serialize;

/// Refuses the unit `M`, which `humantime` reads as months.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let is_ambiguous = text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M");
    ensure!(!is_ambiguous, "the unit M in {text:?} is ambiguous: write m for minutes, or months");
    Ok(humantime::parse_duration(text)?)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Duration>, D::Error> {
    parse_duration(&String::deserialize(deserializer)?).map(Some).map_err(serde::de::Error::custom)
}
