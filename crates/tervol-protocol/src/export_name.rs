//! The name that a client opens: `VOLUME[@SNAPSHOT | +MODE][:CLUSTER_ID.VOLUME_ID[.ID]]`.

use std::fmt::{self, Display};
use std::str::FromStr;

use minicbor::{Decode, Encode};

use crate::{AttachmentToken, ClusterId, Revision, SNAPSHOT_SEPARATOR, VolumeConfig, VolumeId};

/// No name of a volume or snapshot contains a separator.
const MODE_SEPARATOR: char = '+';
const IDS_SEPARATOR: char = ':';

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportName {
    pub volume: String,
    pub mode: ExportMode,
    /// Names are reused, within a cluster and across clusters. With IDs, the name reaches no other data.
    pub ids: Option<ExportIds>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExportMode {
    /// `VOLUME`: writable for one local process.
    Plain,
    /// `VOLUME+token`: writable for every client. The three IDs are the [`AttachmentToken`].
    Token,
    /// `VOLUME+read-only`
    ReadOnly,
    /// `VOLUME+force`: like `Plain`, but also for a process that another writer has superseded.
    Force,
    /// `VOLUME+NUMBER`: like `Plain`, but excludes all clients without that number.
    Lock(u64),
    /// `VOLUME@SNAPSHOT`
    Snapshot(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, Encode, Decode)]
pub struct ExportIds {
    #[n(0)]
    pub cluster_id: ClusterId,
    #[n(1)]
    pub volume_id: VolumeId,
    /// The ID of a snapshot, the revision of a token, or else an attachment generation. `None` matches any.
    #[n(2)]
    pub instance_id: Option<u64>,
}

impl ExportIds {
    pub fn has_same_volume(self, other: Self) -> bool {
        (self.cluster_id, self.volume_id) == (other.cluster_id, other.volume_id)
    }
}

impl From<&VolumeConfig> for ExportIds {
    fn from(config: &VolumeConfig) -> Self {
        Self { cluster_id: config.cluster_id, volume_id: config.volume_id, instance_id: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExportNameError {
    #[error("the export name has mode={0:?}, expected token, read-only, force or a 64-bit decimal number")]
    InvalidMode(String),
    #[error("the export name has ids={0:?}, expected CLUSTER_ID.VOLUME_ID[.ID] in 64-bit decimal numbers")]
    InvalidIds(String),
    #[error("the export name has an incomplete token, expected VOLUME+token:CLUSTER_ID.VOLUME_ID.ID")]
    IncompleteToken,
    #[error("the export name has both a snapshot and a mode, but a snapshot is always read-only")]
    SnapshotWithMode,
}

impl ExportName {
    pub fn new(volume: &str, mode: ExportMode) -> Self {
        Self { volume: volume.to_owned(), mode, ids: None }
    }

    pub fn from_token(volume: &str, AttachmentToken { cluster_id, volume_id, revision }: AttachmentToken) -> Self {
        Self::new(volume, ExportMode::Token).with_ids(ExportIds {
            cluster_id,
            volume_id,
            instance_id: Some(revision.0),
        })
    }

    pub fn with_ids(self, ids: ExportIds) -> Self {
        Self { ids: Some(ids), ..self }
    }

    pub fn find_token(&self) -> Option<AttachmentToken> {
        let ExportIds { cluster_id, volume_id, instance_id } = self.ids.filter(|_| self.mode == ExportMode::Token)?;
        Some(AttachmentToken { cluster_id, volume_id, revision: Revision(instance_id?) })
    }

    pub fn find_lock_token(&self) -> Option<u64> {
        if let ExportMode::Lock(lock_token) = self.mode { Some(lock_token) } else { None }
    }

    pub fn is_snapshot(&self) -> bool {
        matches!(self.mode, ExportMode::Snapshot(_))
    }

    pub fn is_read_only(&self) -> bool {
        matches!(self.mode, ExportMode::Snapshot(_) | ExportMode::ReadOnly)
    }

    /// Whether the IDs exclude every later volume or snapshot of this name.
    pub fn is_pinned(&self) -> bool {
        self.ids.is_some_and(|ids| ids.instance_id.is_some() || !self.is_snapshot())
    }

    /// Returns true if the name has no IDs.
    pub fn matches_ids(&self, config: &VolumeConfig, instance_id: u64) -> bool {
        self.ids
            .is_none_or(|ids| ids.has_same_volume(config.into()) && ids.instance_id.is_none_or(|id| id == instance_id))
    }
}

/// Unlike `u64::from_str`, accepts no sign.
fn parse_number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

fn parse_ids(text: &str) -> Option<ExportIds> {
    let mut numbers = text.splitn(3, '.').map(parse_number);
    let (cluster_id, volume_id) = (ClusterId(numbers.next()??), VolumeId(numbers.next()??));
    let instance_id = numbers.next().map_or(Some(None), |number| number.map(Some))?;
    Some(ExportIds { cluster_id, volume_id, instance_id })
}

fn parse_mode(text: &str) -> Result<ExportMode, ExportNameError> {
    Ok(match text {
        "token" => ExportMode::Token,
        "read-only" => ExportMode::ReadOnly,
        "force" => ExportMode::Force,
        _ => ExportMode::Lock(parse_number(text).ok_or_else(|| ExportNameError::InvalidMode(text.to_owned()))?),
    })
}

impl FromStr for ExportName {
    type Err = ExportNameError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, ids) = match text.split_once(IDS_SEPARATOR) {
            Some((name, ids)) => (name, Some(parse_ids(ids).ok_or_else(|| ExportNameError::InvalidIds(ids.into()))?)),
            None => (text, None),
        };
        let (volume, mode) = match (name.split_once(SNAPSHOT_SEPARATOR), name.split_once(MODE_SEPARATOR)) {
            (Some(_), Some(_)) => return Err(ExportNameError::SnapshotWithMode),
            (Some((volume, snapshot)), None) => (volume, ExportMode::Snapshot(snapshot.to_owned())),
            (None, Some((volume, mode))) => (volume, parse_mode(mode)?),
            (None, None) => (name, ExportMode::Plain),
        };
        let name = Self { volume: volume.to_owned(), mode, ids };
        if name.mode == ExportMode::Token && name.find_token().is_none() {
            return Err(ExportNameError::IncompleteToken);
        }
        Ok(name)
    }
}

impl Display for ExportName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.volume)?;
        match &self.mode {
            ExportMode::Plain => {}
            ExportMode::Token => write!(formatter, "{MODE_SEPARATOR}token")?,
            ExportMode::ReadOnly => write!(formatter, "{MODE_SEPARATOR}read-only")?,
            ExportMode::Force => write!(formatter, "{MODE_SEPARATOR}force")?,
            ExportMode::Lock(lock_token) => write!(formatter, "{MODE_SEPARATOR}{lock_token}")?,
            ExportMode::Snapshot(snapshot) => write!(formatter, "{SNAPSHOT_SEPARATOR}{snapshot}")?,
        }
        let Some(ExportIds { cluster_id, volume_id, instance_id }) = self.ids else { return Ok(()) };
        write!(formatter, "{IDS_SEPARATOR}{cluster_id}.{volume_id}")?;
        instance_id.map_or(Ok(()), |id| write!(formatter, ".{id}"))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn parse_documented_forms() {
        let token = AttachmentToken { cluster_id: ClusterId(1), volume_id: VolumeId(2), revision: Revision(3) };
        let ids = ExportIds { cluster_id: ClusterId(1), volume_id: VolumeId(2), instance_id: None };
        for (text, expected) in [
            ("db.1", ExportName::new("db.1", ExportMode::Plain)),
            ("db+token:1.2.3", ExportName::from_token("db", token)),
            ("db+read-only:1.2", ExportName::new("db", ExportMode::ReadOnly).with_ids(ids)),
            ("db+force", ExportName::new("db", ExportMode::Force)),
            ("db+7", ExportName::new("db", ExportMode::Lock(7))),
            ("db@nightly", ExportName::new("db", ExportMode::Snapshot("nightly".into()))),
        ] {
            assert_eq!((text.parse().as_ref(), expected.to_string()), (Ok(&expected), text.into()));
        }
        assert_eq!("db:1.2.3".parse::<ExportName>().unwrap().find_token(), None);
    }

    #[test]
    fn name_cause_of_each_error() {
        use ExportNameError::*;
        for (text, expected) in [
            ("db+readonly", InvalidMode("readonly".into())),
            ("db++7", InvalidMode("+7".into())),
            ("db+18446744073709551616", InvalidMode("18446744073709551616".into())),
            ("db:1", InvalidIds("1".into())),
            ("db:1.2.", InvalidIds("1.2.".into())),
            ("db:1.2.3.4", InvalidIds("1.2.3.4".into())),
            ("db+token", IncompleteToken),
            ("db+token:1.2", IncompleteToken),
            ("db@nightly+token:1.2.3", SnapshotWithMode),
        ] {
            assert_eq!(text.parse::<ExportName>(), Err(expected), "text={text}");
        }
    }

    #[test]
    fn reproduce_each_accepted_random_name() {
        let fragments = ["db", "é", "@", "+", ":", ".", "7", "+token", "+read-only", "+force", ":1.2", ".3"];
        let mut random = StdRng::seed_from_u64(1);
        let mut accepted_count = 0;
        for _ in 0..20_000 {
            let text: String =
                (0..random.random_range(0..6)).map(|_| *fragments.choose(&mut random).unwrap()).collect();
            let Ok(name) = text.parse::<ExportName>() else { continue };
            accepted_count += 1;
            assert_eq!(name.to_string(), text);
            assert!(!name.volume.contains(['@', '+', ':']), "text={text}");
            assert_eq!(name.find_token().is_some(), text.contains("+token"), "text={text}");
        }
        assert!(accepted_count > 2000, "accepted_count={accepted_count}");
    }
}
