//! Checks of the request fields that both services have.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use bpfman_csi::v1::volume_capability::AccessType;
use bpfman_csi::v1::volume_capability::access_mode::Mode;
use bpfman_csi::v1::{CapacityRange, VolumeCapability};
use tervol_protocol::{BLOCK_BYTES, MAX_VOLUME_BYTES};
use tonic::{Result, Status};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileSystem {
    Ext4,
    Xfs,
}

impl FileSystem {
    pub fn find_by_name(name: &str) -> Option<Self> {
        [Self::Ext4, Self::Xfs].into_iter().find(|file_system| file_system.get_name() == name)
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }
}

/// A supported `VolumeCapability`.
pub struct Capability {
    /// `None` for a raw block device.
    pub file_system: Option<FileSystem>,
    pub mount_flags: Vec<String>,
    pub is_read_only: bool,
    pub allows_several_targets: bool,
}

pub fn require_field(field_name: &str, value: &str) -> Result<()> {
    if value.is_empty() { Err(report_missing_field(field_name)) } else { Ok(()) }
}

pub fn report_missing_field(field_name: &str) -> Status {
    Status::invalid_argument(format!("{field_name} is required"))
}

/// The inner error describes a complete but unsupported capability, whose status code depends on the call.
pub fn parse_capability(capability: Option<&VolumeCapability>) -> Result<Result<Capability, String>> {
    let capability = capability.ok_or_else(|| report_missing_field("volume_capability"))?;
    let mode = capability.access_mode.as_ref().map_or(Mode::Unknown, |access_mode| access_mode.mode());
    let access_type = capability.access_type.as_ref().ok_or_else(|| report_missing_field("access_type"))?;
    match mode {
        Mode::Unknown => return Err(report_missing_field("access_mode")),
        Mode::MultiNodeReaderOnly | Mode::MultiNodeSingleWriter | Mode::MultiNodeMultiWriter => {
            return Ok(Err(format!("access_mode={} is unsupported: one node uses a volume", mode.as_str_name())));
        }
        _ => {}
    }
    let (file_system, mount_flags) = match access_type {
        AccessType::Block(_) => (None, Vec::new()),
        AccessType::Mount(mount) => {
            let name = &mount.fs_type;
            let Some(file_system) = FileSystem::find_by_name(name).or(name.is_empty().then_some(FileSystem::Ext4))
            else {
                return Ok(Err(format!("fs_type={name:?} is unsupported: expected ext4 or xfs")));
            };
            (Some(file_system), mount.mount_flags.iter().flat_map(|flags| flags.split(',')).map(String::from).collect())
        }
    };
    Ok(Ok(Capability {
        file_system,
        is_read_only: mode == Mode::SingleNodeReaderOnly || mount_flags.iter().any(|flag| flag == "ro"),
        mount_flags,
        allows_several_targets: mode == Mode::SingleNodeMultiWriter,
    }))
}

/// Returns the valid volume sizes in `range`. Both ends are multiples of the block size.
pub fn parse_capacity_range(range: Option<&CapacityRange>) -> Result<RangeInclusive<u64>> {
    let CapacityRange { required_bytes, limit_bytes } = range.cloned().unwrap_or_default();
    let description = format!("required_bytes={required_bytes} and limit_bytes={limit_bytes}");
    let (Ok(required_bytes), Ok(limit_bytes)) = (u64::try_from(required_bytes), u64::try_from(limit_bytes)) else {
        return Err(Status::invalid_argument(format!("{description} must not be negative")));
    };
    let max_bytes = if limit_bytes == 0 { MAX_VOLUME_BYTES } else { limit_bytes.min(MAX_VOLUME_BYTES) };
    let sizes = required_bytes.max(1).next_multiple_of(BLOCK_BYTES)..=max_bytes - max_bytes % BLOCK_BYTES;
    if sizes.is_empty() {
        return Err(Status::out_of_range(format!(
            "no multiple of {BLOCK_BYTES} up to {MAX_VOLUME_BYTES} is between {description}"
        )));
    }
    Ok(sizes)
}

/// 0 means no limit.
pub fn parse_max_entries(max_entries: i32) -> Result<usize> {
    let result = usize::try_from(max_entries).map(|count| if count == 0 { usize::MAX } else { count });
    result.map_err(|_| Status::invalid_argument(format!("max_entries={max_entries} is negative")))
}

/// A misspelled parameter must not yield an unencrypted volume. Kubernetes adds parameters with a prefix of its own.
pub fn check_parameter_names(parameters: &HashMap<String, String>, expected: &[&str]) -> Result<()> {
    match parameters.keys().find(|name| !name.starts_with("csi.storage.k8s.io/") && !expected.contains(&name.as_str()))
    {
        Some(name) => {
            Err(Status::invalid_argument(format!("parameter {name:?} is unknown: expected one of {expected:?}")))
        }
        None => Ok(()),
    }
}
