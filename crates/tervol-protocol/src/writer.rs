//! Who may write to a volume. The controllers store it in the volume's config, so it outlasts a gateway's process.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::mutation::{self, Mutation};
use crate::{ClusterId, GatewayId, Revision, VolumeId};

/// Limit on [`WriterRecord::processes`].
pub const MAX_WRITER_PROCESS_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct GatewayInstance {
    /// Equal for all boots of one installation, and for a clone of its machine.
    #[n(0)]
    pub installation_id: u64,
    /// Differs after a reboot of the machine, and on a clone of it.
    #[n(1)]
    pub kernel_boot_id: u64,
}

/// The right to write to one volume. No two tokens are equal, even across volumes and clusters. A token is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct AttachmentToken {
    #[n(0)]
    pub cluster_id: ClusterId,
    #[n(1)]
    pub volume_id: VolumeId,
    /// Every config that has the token, or has ended it, has a greater revision.
    #[n(2)]
    pub revision: Revision,
}

/// A token that has not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct IssuedToken {
    #[n(0)]
    pub token: AttachmentToken,
    /// The only gateway that accepts `token`.
    #[n(1)]
    pub gateway_id: GatewayId,
    /// Whether every writer needs `token`. It is set before the token's first write, and never cleared.
    #[n(2)]
    pub is_required: bool,
    /// The update token of the command that has issued `token`. Only the response to that command contains `token`.
    #[n(3)]
    pub update_token: u64,
    /// The gateway refuses plain names instead of making them read-only. A controller recovery may have lost writes of their guests.
    #[n(4)]
    pub is_plain_name_fenced: bool,
    /// A controller recovery has taken `token` from replicas that may have missed the release of its attachment, and its end. It
    /// admits no new attachment until the gateway confirms that it has kept that one.
    #[cbor(n(5), skip_if = "crate::encoding::is_default")]
    pub is_unconfirmed: bool,
    /// A request without `keeps_token` has issued `token`, so it belongs to one particular client. Unset before cluster version 7.
    #[cbor(n(6), skip_if = "crate::encoding::is_default")]
    pub is_exclusive: bool,
    /// `None` if `token` precedes cluster version 8.
    #[cbor(n(7), skip_if = "crate::encoding::is_default")]
    pub issuer: Option<TokenIssuer>,
    /// `None` before cluster version 8.
    #[cbor(n(8), skip_if = "crate::encoding::is_default")]
    pub binding: Option<TokenBinding>,
}

/// The connections that a token admits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct TokenBinding {
    /// The only client of the token, unless the volume has `is_multi_writer`. It is set before the first write, and never changes.
    #[n(0)]
    pub client: Option<TokenClient>,
    /// Whether the first connection sets `is_spent`.
    #[n(1)]
    pub is_single_connection: bool,
    /// Whether every later attachment refuses the token. Also set while a superseded connection is open, because its client is
    /// indistinguishable from its successor once both reconnect.
    #[n(2)]
    pub is_spent: bool,
}

/// The identity to which a token is bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum TokenClient {
    /// Every process on the gateway's socket.
    #[n(0)]
    Local,
    #[n(1)]
    Tls {
        /// The hash of the name in the client's credentials.
        #[n(0)]
        credentials_id: u64,
    },
}

/// The values that a gateway requests for the [`TokenBinding`] of `token`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct TokenClaim {
    #[n(0)]
    pub token: AttachmentToken,
    #[n(1)]
    pub client: TokenClient,
    #[n(2)]
    pub is_spent: bool,
}

/// The kind of request that has issued a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub enum TokenIssuer {
    /// An attach request with `keeps_token`, as the CSI driver sends.
    #[n(0)]
    Orchestrator,
    /// Any other attach request, or a handoff.
    #[n(1)]
    Operator,
    /// A controller recovery has substituted the token for a lost one. No client has it.
    #[n(2)]
    Recovery,
}

/// A process on the gateway's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct ProcessId {
    /// `None` if the gateway's container hides or replaces the kernel's boot ID.
    #[n(0)]
    pub kernel_boot_id: Option<u64>,
    /// The inode of the gateway's PID namespace, in which the process has `pid`.
    #[n(1)]
    pub namespace_inode: u64,
    #[n(2)]
    pub pid: i32,
    /// Clock ticks from the kernel's boot to the start of the process. `None` if `/proc` hides it.
    #[n(3)]
    pub start_ticks: Option<u64>,
    /// Unique during one boot of the kernel. `None` before Linux 6.9.
    #[n(4)]
    pub pidfd_inode: Option<u64>,
}

impl ProcessId {
    /// Returns true only if both are one process, or if the earlier one has exited and the later one reuses its PID.
    pub fn is_same_process(self, other: Self) -> bool {
        let is_compatible = |left: Option<u64>, right| left.zip(right).is_none_or(|(left, right)| left == right);
        (self.namespace_inode, self.pid) == (other.namespace_inode, other.pid)
            && is_compatible(self.start_ticks, other.start_ticks)
            && is_compatible(self.pidfd_inode, other.pidfd_inode)
    }
}

impl std::fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "process {}", self.pid)
    }
}

/// The writer on one gateway: a required `token`, `processes` or a lock client, but only one of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct WriterRecord {
    /// It outlasts the gateway's attachment. Only an operator's command issues or ends one.
    #[n(0)]
    pub token: Option<IssuedToken>,
    /// They may write without a token. Sorted. Only a process with forked workers or a multi-writer volume has several.
    #[n(1)]
    pub processes: Vec<ProcessId>,
    /// That of the last applied [`WriterUpdate`].
    #[n(2)]
    pub version: u64,
    /// Changes with each new writer and each rollback, and outlasts the writer. `None` before cluster version 7.
    #[n(3)]
    pub first_revision: Option<Revision>,
    /// A client with a lock token, whose process the gateway cannot identify, may write. It ends with its attachment.
    #[cbor(n(4), skip_if = "crate::encoding::is_default")]
    pub has_lock_writer: bool,
}

impl WriterRecord {
    pub fn is_token_required(&self) -> bool {
        self.token.is_some_and(|issued| issued.is_required)
    }

    pub fn is_token_unconfirmed(&self) -> bool {
        self.token.is_some_and(|issued| issued.is_unconfirmed)
    }

    pub fn find_binding(&self) -> Option<TokenBinding> {
        self.token?.binding
    }

    /// Returns the last claim that was applied to `token`.
    pub fn find_token_claim(&self) -> Option<TokenClaim> {
        let TokenBinding { client, is_spent, .. } = self.find_binding()?;
        Some(TokenClaim { token: self.token?.token, client: client?, is_spent })
    }

    pub fn has_writer(&self) -> bool {
        self.is_token_required() || self.has_writer_without_token()
    }

    pub fn has_writer_without_token(&self) -> bool {
        !self.processes.is_empty() || self.has_lock_writer
    }

    pub fn has_process(&self, process: ProcessId) -> bool {
        self.processes.iter().any(|recorded| recorded.is_same_process(process))
    }

    pub fn has_token(&self, token: AttachmentToken) -> bool {
        self.token.is_some_and(|issued| issued.token == token || mutation::is_enabled(Mutation::AcceptEndedToken))
    }
}

/// A gateway's change of its [`WriterRecord`]. A new writer gets no writable connection before it is committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WriterUpdate {
    /// Increases with every update, so that a delayed one has no effect.
    #[n(0)]
    pub version: u64,
    /// Replaces [`WriterRecord::processes`].
    #[n(1)]
    pub processes: Vec<ProcessId>,
    /// The token that becomes required.
    #[n(2)]
    pub used_token: Option<AttachmentToken>,
    /// Replaces [`WriterRecord::has_lock_writer`]. The leader clears it before cluster version 7.
    #[cbor(n(3), skip_if = "crate::encoding::is_default")]
    pub has_lock_writer: bool,
    /// The update only clears [`IssuedToken::is_unconfirmed`], and its other fields are ignored.
    #[cbor(n(4), skip_if = "crate::encoding::is_default")]
    pub confirms_token: bool,
    /// The [`WriterRecord::first_revision`] of the handoff's source, or 0, with which a standby has compared its new processes. The
    /// update has no effect if that has changed. The leader clears it before cluster version 7.
    #[n(5)]
    pub source_revision: Option<Revision>,
    /// Only for a token that has an [`IssuedToken::binding`]. Every update repeats it, in case a controller recovery has lost it.
    #[cbor(n(6), skip_if = "crate::encoding::is_default")]
    pub token_claim: Option<TokenClaim>,
}

/// Why the controllers refuse a [`WriterUpdate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriterConflict {
    #[error("the token has ended")]
    TokenEnded,
    #[error("the token is bound to another client")]
    OtherTokenClient,
    #[error("its writer has a token: see `tervol volume attach` and `tervol volume detach`")]
    TokenRequired,
    #[error("{0} has the right to write, and may reconnect: stop it, or run `tervol volume detach --force`")]
    OtherProcess(ProcessId),
    #[error(
        "the destination of its handoff has a writer: if the guest has not migrated, run `tervol volume handoff --cancel`"
    )]
    StandbyWriter,
    #[error("process_limit={MAX_WRITER_PROCESS_COUNT} processes have the right to write")]
    TooManyProcesses,
}
