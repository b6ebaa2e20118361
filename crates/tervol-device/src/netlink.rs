//! The generic netlink interface of the NBD driver, as defined in `linux/nbd-netlink.h`.

use std::os::fd::{AsRawFd, BorrowedFd};

use anyhow::{Context, Result, anyhow};
use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::err::RouterError;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::NlPayload;
use neli::router::synchronous::NlRouter;
use neli::socket::NlSocket;
use neli::types::Buffer;
use neli::utils::Groups;
use neli::{Size, ToBytes};
use rustix::io::Errno;

const FAMILY_NAME: &str = "nbd";
const MULTICAST_GROUP_NAME: &str = "nbd_mc_group";

const CMD_CONNECT: u8 = 1;
const CMD_DISCONNECT: u8 = 2;
const CMD_RECONFIGURE: u8 = 3;

const ATTR_INDEX: u16 = 1;
const ATTR_SIZE_BYTES: u16 = 2;
const ATTR_BLOCK_SIZE_BYTES: u16 = 3;
const ATTR_TIMEOUT: u16 = 4;
const ATTR_SERVER_FLAGS: u16 = 5;
const ATTR_CLIENT_FLAGS: u16 = 6;
const ATTR_SOCKETS: u16 = 7;
const ATTR_DEAD_CONN_TIMEOUT: u16 = 8;
const ATTR_BACKEND_IDENTIFIER: u16 = 10;
const SOCK_ITEM: u16 = 1;
const SOCK_FD: u16 = 1;
const CFLAG_DISCONNECT_ON_CLOSE: u64 = 1 << 1;

/// That of QEMU's disks, so that a guest's partition table and file systems are valid on the device.
const SECTOR_BYTES: u64 = 512;
/// How long requests wait for a new socket. The driver has no value for "unlimited".
const RECONNECTION_TIMEOUT_SECONDS: u64 = 10 * 365 * 24 * 3600;

type Attribute = Nlattr<u16, Buffer>;

pub struct Driver {
    router: NlRouter,
    family_id: u16,
}

fn build_attribute(attribute_type: u16, payload: impl Size + ToBytes) -> Result<Attribute> {
    let attribute_type = AttrTypeBuilder::default().nla_type(attribute_type).build()?;
    Ok(NlattrBuilder::default().nla_type(attribute_type).nla_payload(payload).build()?)
}

fn build_socket_list(socket: BorrowedFd) -> Result<Attribute> {
    build_attribute(ATTR_SOCKETS, build_attribute(SOCK_ITEM, build_attribute(SOCK_FD, socket.as_raw_fd())?)?)
}

impl Driver {
    pub fn open() -> Result<Self> {
        anyhow::ensure!(rustix::process::geteuid().is_root(), "only root can configure NBD devices");
        let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty())?;
        // The lookup makes the kernel load the module.
        let family_id = (router.resolve_genl_family(FAMILY_NAME).ok())
            .context("the kernel's nbd module is missing, or this is not the host's network namespace")?;
        Ok(Self { router, family_id })
    }

    /// Returns the index in the reply, if there is one. The driver's refusal is an [`Errno`].
    fn send_command(&self, command: u8, attributes: impl IntoIterator<Item = Attribute>) -> Result<Option<u32>> {
        let request = GenlmsghdrBuilder::default().cmd(command).version(1).attrs(attributes.into_iter().collect());
        let payload = NlPayload::Payload(request.build()?);
        let mut index = None;
        for reply in self.router.send::<_, _, u16, Genlmsghdr<u8, u16>>(self.family_id, NlmF::ACK, payload)? {
            let reply = reply.map_err(|error| match error {
                RouterError::Nlmsgerr(error) => anyhow!(Errno::from_raw_os_error(-*error.error())),
                error => anyhow!(error),
            })?;
            if let NlPayload::Payload(message) = reply.nl_payload() {
                index = Some(message.attrs().get_attr_handle().get_attr_payload_as(ATTR_INDEX)?);
            }
        }
        Ok(index)
    }

    /// Returns the index of the new device.
    pub(crate) fn connect_device(
        &self,
        index: Option<u32>,
        backend: &str,
        socket: BorrowedFd,
        size_bytes: u64,
        flags: u16,
    ) -> Result<u32> {
        let attributes = [
            build_attribute(ATTR_BACKEND_IDENTIFIER, backend)?,
            build_attribute(ATTR_SIZE_BYTES, size_bytes)?,
            build_attribute(ATTR_BLOCK_SIZE_BYTES, SECTOR_BYTES)?,
            build_attribute(ATTR_SERVER_FLAGS, u64::from(flags))?,
            // With a timeout, the driver would close a connection that is only slow, and resend writes that it still carries.
            build_attribute(ATTR_TIMEOUT, 0_u64)?,
            build_attribute(ATTR_DEAD_CONN_TIMEOUT, RECONNECTION_TIMEOUT_SECONDS)?,
            build_socket_list(socket)?,
        ];
        let index = index.map(|index| build_attribute(ATTR_INDEX, index)).transpose()?;
        self.send_command(CMD_CONNECT, attributes.into_iter().chain(index))?
            .context("the driver's reply has no device index")
    }

    /// The driver refuses it if `index` now has another `backend`.
    fn reconfigure_device(&self, index: u32, backend: &str, change: Attribute) -> Result<()> {
        let attributes =
            [build_attribute(ATTR_INDEX, index)?, build_attribute(ATTR_BACKEND_IDENTIFIER, backend)?, change];
        self.send_command(CMD_RECONFIGURE, attributes).map(drop)
    }

    /// Succeeds without an effect if the current socket has not failed.
    pub(crate) fn replace_failed_socket(&self, index: u32, backend: &str, socket: BorrowedFd) -> Result<()> {
        self.reconfigure_device(index, backend, build_socket_list(socket)?)
    }

    pub(crate) fn set_size(&self, index: u32, backend: &str, size_bytes: u64) -> Result<()> {
        self.reconfigure_device(index, backend, build_attribute(ATTR_SIZE_BYTES, size_bytes)?)
    }

    /// While `is_enabled`, the driver disconnects the device when its last user closes it.
    pub(crate) fn set_disconnect_on_close(&self, index: u32, backend: &str, is_enabled: bool) -> Result<()> {
        let flags = if is_enabled { CFLAG_DISCONNECT_ON_CLOSE } else { 0 };
        self.reconfigure_device(index, backend, build_attribute(ATTR_CLIENT_FLAGS, flags)?)
    }

    pub(crate) fn disconnect_device(&self, index: u32) -> Result<()> {
        self.send_command(CMD_DISCONNECT, [build_attribute(ATTR_INDEX, index)?]).map(drop)
    }

    /// Returns a socket that receives a message whenever the socket of a device fails.
    pub(crate) fn subscribe_to_failures(&self) -> Result<NlSocket> {
        let group_id = self.router.resolve_nl_mcast_group(FAMILY_NAME, MULTICAST_GROUP_NAME)?;
        let socket = NlSocket::connect(NlFamily::Generic, None, Groups::empty())?;
        socket.add_mcast_membership(Groups::new_groups(&[group_id]))?;
        Ok(socket)
    }
}
