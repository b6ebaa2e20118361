//! `tervol volume map`, `unmap` and `list-mapped`

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tervol_api::client::ClientError;
use tervol_api::{ApiError, AttachRequest, TokenOrigin, TokenStatus, VolumeStatus};
use tervol_device::{Device, Driver, is_mapper_running};
use tervol_protocol::{ExportMode, ExportName, SNAPSHOT_SEPARATOR, format_snapshot_name};

use super::Client;
use crate::files::replace_file;
use crate::output::{Format, format_table, print_line};
use crate::process::{Lifetime, Process};

const MAPPER_LOG_PATH: &str = "/run/tervol-mapper.log";
/// Serializes the commands of one machine, so that none supersedes the token of another. Its holder must wait for no device, which
/// could block the `unmap --force` that ends the wait.
const COMMAND_LOCK_PATH: &str = "/run/tervol-map.lock";
/// Has a file for each volume with the last token that this machine has mapped.
const TOKEN_DIRECTORY: &str = "/var/lib/tervol/mapped";
/// Of the file beside it with the last request for a token, whose response may have been lost. No volume's name has a `+`.
const REQUEST_SUFFIX: &str = "+request";
/// For a gateway to report that its last connection has ended.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Subcommand)]
pub enum MappingCommand {
    /// Make a volume or a snapshot a block device of this machine, and print its path. If it is one, update its size
    Map {
        #[arg(value_name = "VOLUME[@SNAPSHOT]")]
        name: String,
        /// [default: the first gateway of the client configuration]
        #[arg(long, value_name = "NAME")]
        gateway: Option<String>,
        /// Take the volume from its writer, whose requests then fail
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Remove a block device, and detach its volume
    Unmap {
        #[arg(value_name = "VOLUME[@SNAPSHOT]|DEVICE")]
        name: String,
        /// Also if it is mounted or its gateway is down. Unwritten data is lost
        #[arg(long)]
        force: bool,
    },
    /// List the block devices of this machine
    ListMapped(Format),
}

#[derive(Serialize)]
struct Mapping {
    device: PathBuf,
    /// `VOLUME` or `VOLUME@SNAPSHOT`.
    name: String,
    export_name: String,
}

fn describe_device(device: &Device) -> Mapping {
    let export_name = device.get_export_name();
    let name = match export_name.parse() {
        Ok(ExportName { volume, mode: ExportMode::Snapshot(snapshot), .. }) => format_snapshot_name(&volume, &snapshot),
        Ok(ExportName { volume, .. }) => volume,
        Err(_) => export_name.clone(),
    };
    Mapping { device: device.get_path(), name, export_name }
}

fn find_device(export_name: &str) -> Option<Device> {
    Device::list_devices().into_iter().find(|device| device.get_export_name() == export_name)
}

fn lock_commands() -> Result<std::fs::File> {
    let file = std::fs::File::create(COMMAND_LOCK_PATH).and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot lock {COMMAND_LOCK_PATH}"))
}

fn start_mapper() -> Result<()> {
    let _lock = lock_commands()?;
    if !is_mapper_running()? {
        Process::spawn_command(&["mapper".as_ref()], Path::new(MAPPER_LOG_PATH), Lifetime::Detached)?;
    }
    Ok(())
}

impl MappingCommand {
    pub async fn run_command(self, client: &Client) -> Result<()> {
        match self {
            Self::Map { name, gateway, force, format } => {
                let driver = Driver::open()?;
                let gateway = gateway.as_deref().map_or_else(|| client.get_default_gateway(), Ok)?;
                client.get_socket_path(Some(gateway))?;
                start_mapper()?;
                let device = match name.split_once(SNAPSHOT_SEPARATOR) {
                    Some((volume, snapshot)) => map_snapshot(client, &driver, volume, snapshot, gateway).await?,
                    None => map_volume(client, &driver, &name, gateway, force).await?,
                };
                format.print_value(&describe_device(&device), |mapping| mapping.device.display().to_string())
            }
            Self::Unmap { name, force } => {
                // The flush of an unforced command can wait without limit, so it must not hold the lock.
                let (driver, _lock) = (Driver::open()?, force.then(lock_commands).transpose()?);
                let mut devices = Device::list_devices();
                devices.retain(|device| describe_device(device).name == name || device.get_path() == Path::new(&name));
                ensure!(!devices.is_empty(), "{name:?} is not mapped on this machine: see `tervol volume list-mapped`");
                let [device] = &devices[..] else { bail!("several devices have name={name:?}: pass the path of one") };
                unmap_device(client, &driver, device, force).await
            }
            Self::ListMapped(format) => {
                format.print_value(&Vec::from_iter(Device::list_devices().iter().map(describe_device)), |mappings| {
                    let format_row = |mapping: &Mapping| format!("{}\t{}", mapping.device.display(), mapping.name);
                    format_table("DEVICE\tNAME", mappings.iter().map(format_row))
                })
            }
        }
    }
}

async fn map_snapshot(client: &Client, driver: &Driver, volume: &str, snapshot: &str, gateway: &str) -> Result<Device> {
    let snapshot_id = super::snapshot::get_snapshot(client, volume, snapshot).await?.snapshot_id;
    let export_name = client.pin_snapshot_name(volume, snapshot, Some(snapshot_id)).await?;
    let uri = client.format_volume_uri(&export_name, Some(gateway))?;
    let list_devices = || Device::list_devices().into_iter().filter(|device| device.get_export_name() == export_name);
    let known_devices = Vec::from_iter(list_devices());
    // A device that was unmapped by force stays listed while a process has it open, but cannot be refreshed.
    let is_usable = |device: &&Device| device.refresh_connection(driver).is_ok() && device.is_readable();
    if let Some(device) = known_devices.iter().find(is_usable) {
        return Ok(device.clone());
    }
    let _lock = lock_commands()?;
    let new_device = list_devices().find(|device| !known_devices.contains(device));
    new_device.map_or_else(|| Device::map_for_operator(driver, &uri), Ok)
}

/// Whether `token` is that of this machine's last device of `volume`, or of its last request for one.
async fn is_own_token(client: &Client, volume: &VolumeStatus, token: &TokenStatus) -> Result<bool> {
    let token_path = Path::new(TOKEN_DIRECTORY).join(&volume.name);
    if fs::read_to_string(&token_path).is_ok_and(|text| text == token.export_name) {
        return Ok(true);
    }
    let text = fs::read_to_string(locate_request_file(volume)).ok().filter(|_| volume.update_id.is_some());
    let Some((request, idempotency_token)) = text.and_then(|text| serde_json::from_str(&text).ok()) else {
        return Ok(false);
    };
    let issued = match client.api.find_issued_token(volume, request, idempotency_token).await {
        // The request's gateway has lost its grant, and with it any token.
        Err(ClientError::Api(ApiError::NotGranted { .. })) => None,
        result => result?,
    };
    let is_own = issued.is_some_and(|issued| issued.export_name == token.export_name);
    if is_own {
        // The next request replaces the record of this one, and may have no effect.
        replace_file(&token_path, &token.export_name)?;
    }
    Ok(is_own)
}

fn locate_request_file(volume: &VolumeStatus) -> PathBuf {
    Path::new(TOKEN_DIRECTORY).join(format!("{}{REQUEST_SUFFIX}", volume.name))
}

async fn map_volume(client: &Client, driver: &Driver, name: &str, gateway: &str, is_forced: bool) -> Result<Device> {
    let lock = lock_commands()?;
    let volume = client.api.get_volume(name).await?;
    // A device with such a token belongs to a pod.
    let token = volume.token.as_ref().filter(|token| token.origin != Some(TokenOrigin::Kept));
    if token.is_some_and(|token| find_device(&token.export_name).is_some()) {
        drop(lock);
        return refresh_device(&volume)?
            .with_context(|| format!("another command has unmapped volume {name:?}: try again"));
    }
    if let Some(attachment) = volume.attachment.as_ref().filter(|_| !is_forced) {
        bail!(
            "volume {name:?} is in use on gateway {}: stop its clients, or pass --force",
            attachment.describe_gateway()
        );
    }
    // The token's guest may be idle or reconnecting, unless it was a device of this machine before a reboot.
    if let Some(token) = volume.token.as_ref().filter(|_| !is_forced) {
        ensure!(
            is_own_token(client, &volume, token).await?,
            "another client has the token of volume {name:?}: run `tervol volume detach {name}`, or pass --force"
        );
    }
    // The checks above do not cover a token that is issued after the read.
    let update_id = volume.update_id.filter(|_| !is_forced);
    let request = AttachRequest { is_forced, update_id, ..AttachRequest::new(gateway) };
    let idempotency_token: u64 = rand::random();
    fs::create_dir_all(TOKEN_DIRECTORY).with_context(|| format!("cannot create {TOKEN_DIRECTORY}"))?;
    replace_file(&locate_request_file(&volume), &serde_json::to_string(&(&request, idempotency_token))?)?;
    let token = client.api.attach_volume_once(&volume, &request, idempotency_token).await?.token;
    let export_name =
        token.with_context(|| format!("another command has changed volume {name:?}: try again"))?.export_name;
    let uri = client.format_volume_uri(&export_name, Some(gateway))?;
    let result = replace_file(&Path::new(TOKEN_DIRECTORY).join(&volume.name), &export_name);
    let result = result.and_then(|()| Device::map_for_operator(driver, &uri));
    if result.is_err() {
        // The first error names the cause.
        _ = detach_token(client, name, &export_name).await;
    }
    result
}

/// Gives this machine's device of `volume`, if it has one, the current size.
pub fn refresh_device(volume: &VolumeStatus) -> Result<Option<Device>> {
    let Some(device) = volume.token.as_ref().and_then(|token| find_device(&token.export_name)) else { return Ok(None) };
    let result = Driver::open().and_then(|driver| device.refresh_connection(&driver));
    result.with_context(|| format!("cannot update {:?}", device.get_path()))?;
    Ok(Some(device))
}

async fn unmap_device(client: &Client, driver: &Driver, device: &Device, is_forced: bool) -> Result<()> {
    let Mapping { device: path, name, export_name } = describe_device(device);
    device.unmap_export(driver, is_forced)?;
    let _lock = (!is_forced).then(lock_commands).transpose()?;
    print_line(format_args!("Unmapped {name} from {}", path.display()))?;
    if name.contains(SNAPSHOT_SEPARATOR) {
        return Ok(());
    }
    let result = detach_token(client, &name, &export_name).await;
    result.with_context(|| format!("volume {name:?} stays reserved until `tervol volume detach {name}`"))
}

/// Detaches the volume if `export_name` still has its token.
async fn detach_token(client: &Client, name: &str, export_name: &str) -> Result<()> {
    let start_time = Instant::now();
    loop {
        let volume = match client.api.get_volume(name).await {
            Err(ClientError::Api(ApiError::UnknownVolume { .. })) => return Ok(()),
            result => result?,
        };
        let Some(token) = volume.token.as_ref().filter(|token| token.export_name == export_name) else { return Ok(()) };
        let gateway = token.gateway.as_deref().context("the controllers have lost the grants of its gateway")?;
        let result = match client.api.detach_gateway(&volume, gateway, false).await {
            // Until the upgrade is finalized, only the check above compares the token.
            Err(ClientError::Api(ApiError::ClusterVersionTooLow { .. })) => client.api.detach_volume(name, false).await,
            result => result,
        };
        match result {
            Err(ClientError::Api(ApiError::VolumeInUse { .. })) if start_time.elapsed() < RELEASE_TIMEOUT => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            result => return Ok(result.map(drop)?),
        }
    }
}
