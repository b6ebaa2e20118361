//! The labels of a volume. Their size is bounded, because each of its configs contains them.

use std::collections::BTreeMap;

use tervol_protocol::Labels;

use crate::ApiError;

const MAX_LABEL_COUNT: usize = 16;
const MAX_KEY_BYTES: usize = 63;
const MAX_VALUE_BYTES: usize = 255;
/// Of all keys and values of one volume.
const MAX_TOTAL_BYTES: usize = 512;

/// By key, the new value, or `None` to remove the label.
pub type LabelChanges = BTreeMap<String, Option<String>>;

fn require_condition(is_met: bool, describe_failure: impl FnOnce() -> String) -> Result<(), ApiError> {
    is_met.then_some(()).ok_or_else(|| ApiError::MalformedRequest { reason: describe_failure() })
}

fn validate_key(key: &str) -> Result<(), ApiError> {
    let is_valid = key.len() <= MAX_KEY_BYTES
        && key.starts_with(|character: char| character.is_ascii_alphanumeric())
        && key.chars().all(|character| character.is_ascii_alphanumeric() || "._/-".contains(character));
    require_condition(is_valid, || {
        format!("label key={key:?} is not 1 to {MAX_KEY_BYTES} of [A-Za-z0-9._/-], starting with a letter or digit")
    })
}

fn validate_value(key: &str, value: &str) -> Result<(), ApiError> {
    require_condition(value.len() <= MAX_VALUE_BYTES, || {
        format!("label key={key:?} has value_bytes={}, above the limit of {MAX_VALUE_BYTES}", value.len())
    })?;
    require_condition(!value.contains(char::is_control), || {
        format!("label key={key:?} has a control character in value={value:?}")
    })
}

/// Returns `labels` after `changes`. The controllers' state machine calls it, so a change of a limit needs a cluster version.
pub fn apply_label_changes(labels: &Labels, changes: &LabelChanges) -> Result<Labels, ApiError> {
    require_condition(changes.len() <= 2 * MAX_LABEL_COUNT, || {
        format!(
            "change_count={} exceeds {}: a volume has at most {MAX_LABEL_COUNT} labels",
            changes.len(),
            2 * MAX_LABEL_COUNT
        )
    })?;
    let mut labels = labels.clone();
    for (key, value) in changes {
        validate_key(key)?;
        match value {
            Some(value) => {
                validate_value(key, value)?;
                labels.insert(key.clone(), value.clone())
            }
            None => labels.remove(key),
        };
    }
    require_condition(labels.len() <= MAX_LABEL_COUNT, || {
        format!("label_count={} exceeds the limit of {MAX_LABEL_COUNT} for a volume", labels.len())
    })?;
    let total_bytes: usize = labels.iter().map(|(key, value)| key.len() + value.len()).sum();
    require_condition(total_bytes <= MAX_TOTAL_BYTES, || {
        format!("the labels' keys and values have total_bytes={total_bytes}, above the limit of {MAX_TOTAL_BYTES}")
    })?;
    Ok(labels)
}

/// `KEY` selects the volumes that have that label, and `KEY=VALUE` those in which it has that value.
pub struct LabelSelector<'a> {
    key: &'a str,
    value: Option<&'a str>,
}

impl<'a> LabelSelector<'a> {
    pub fn parse_text(text: &'a str) -> Result<Self, ApiError> {
        let (key, value) = text.split_once('=').map_or((text, None), |(key, value)| (key, Some(value)));
        validate_key(key).map(|()| Self { key, value })
    }

    pub fn matches_labels(&self, labels: &Labels) -> bool {
        labels.get(self.key).is_some_and(|value| self.value.is_none_or(|expected| value == expected))
    }
}
