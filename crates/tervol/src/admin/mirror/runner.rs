//! `tervol mirror run`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tervol_api::client::ClientError;
use tervol_api::{ApiError, MirrorRole, MirrorStatus};

use super::MirrorArguments;
use super::pair::Side;
use super::round::{CopyArguments, RoundKind, run_round};
use super::status::describe_round;
use crate::admin::Client;
use crate::output::{print_line, print_note, print_verbatim};

/// Bounds the time until a promotion or a new interval is noticed.
const MAX_SLEEP: Duration = Duration::from_secs(2);
/// Each attempt takes a snapshot group, which delays the source's writes. So a retry waits for this part of the time since the
/// first failure, but for at most `MAX_RETRY_DELAY` or one interval.
const RETRY_DELAY_FRACTION: f64 = 0.25;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// tervol-mirror@.service does not restart after it.
const ENDED_EXIT_CODE: i32 = 3;

fn describe_end(mirror: &MirrorStatus) -> String {
    let advice = match mirror.role {
        MirrorRole::Promoting | MirrorRole::Promoted => "a promoted copy takes no further round",
        _ => "only the cluster of the standby runs rounds",
    };
    format!("mirror {:?} has role={} in this cluster, and {advice}", mirror.name, mirror.role)
}

pub async fn run_once(client: &Client, arguments: &MirrorArguments, copy: &CopyArguments) -> Result<()> {
    let mut side = Side::read(client, &arguments.name).await?;
    if side.mirror.role != MirrorRole::Standby {
        _ = arguments.report_split(&mut side).await;
        bail!(describe_end(&side.mirror));
    }
    let peer = arguments.load_peer(&side.mirror)?;
    run_round(&mut side, &peer, RoundKind::Immediate, copy).await?;
    arguments.format.print_value(&side.mirror, describe_round)
}

/// What a process knows of the schedule. Several processes share one, because it follows from the record.
struct Schedule {
    /// The number of the last round, and when this process first saw it.
    last_round: Option<(u64, Instant)>,
    /// The first and the last of the failures since this process's last complete round.
    failure_times: Option<(Instant, Instant)>,
}

impl Schedule {
    fn compute_delay(&mut self, mirror: &MirrorStatus) -> Duration {
        let max_delay = MAX_RETRY_DELAY.min(Duration::from_secs(mirror.settings.interval_seconds));
        let retry_delay = self.failure_times.map_or(Duration::ZERO, |(first_time, last_time)| {
            (last_time - first_time).mul_f64(RETRY_DELAY_FRACTION).min(max_delay).saturating_sub(last_time.elapsed())
        });
        self.compute_interval_delay(mirror).max(retry_delay)
    }

    /// The first round is due at once. The local clock bounds the wait if that of the controllers is set back.
    fn compute_interval_delay(&mut self, mirror: &MirrorStatus) -> Duration {
        let (Some(round), Some((number, seen_time))) = (&mirror.round, &mut self.last_round) else {
            return Duration::ZERO;
        };
        if round.number != *number {
            (*number, *seen_time) = (round.number, Instant::now());
        }
        let age = Duration::from_secs_f64(mirror.lag_seconds).max(seen_time.elapsed());
        Duration::from_secs(mirror.settings.interval_seconds).saturating_sub(age)
    }
}

enum Outcome {
    Wait(Duration),
    Ended(String),
}

async fn take_step(
    client: &Client,
    peer: &mut Option<Client>,
    schedule: &mut Schedule,
    arguments: &MirrorArguments,
    copy: &CopyArguments,
) -> Result<Outcome> {
    let mut side = match Side::read(client, &arguments.name).await {
        Err(error) if matches!(error.downcast_ref(), Some(ClientError::Api(ApiError::UnknownMirror { .. }))) => {
            return Ok(Outcome::Ended(error.to_string()));
        }
        result => result?,
    };
    if side.mirror.role != MirrorRole::Standby {
        if matches!(side.mirror.role, MirrorRole::Promoting | MirrorRole::Promoted) {
            let result = arguments.report_split(&mut side).await;
            result.map_err(|error| error.context("cannot tell the former source of the promotion yet"))?;
        }
        return Ok(Outcome::Ended(describe_end(&side.mirror)));
    }
    let delay = schedule.compute_delay(&side.mirror);
    // After another process's round, the next one may not be due.
    if !delay.is_zero() || side.mirror.open_round_idle_seconds.is_some_and(super::round::is_round_alive) {
        return Ok(Outcome::Wait(if delay.is_zero() { MAX_SLEEP / 4 } else { delay.min(MAX_SLEEP) }));
    }
    let peer = match peer {
        Some(peer) => peer,
        None => peer.insert(arguments.load_peer(&side.mirror)?),
    };
    run_round(&mut side, peer, RoundKind::Scheduled, copy).await?;
    schedule.failure_times = None;
    schedule.last_round = side.mirror.round.as_ref().map(|round| (round.number, Instant::now()));
    match arguments.format.json {
        true => print_verbatim(&(serde_json::to_string(&side.mirror)? + "\n"))?,
        false => print_line(describe_round(&side.mirror))?,
    }
    Ok(Outcome::Wait(Duration::ZERO))
}

/// Retries every failure. Ends once this cluster is not the standby, and the source knows of any promotion.
pub async fn run_rounds(client: &Client, arguments: &MirrorArguments, copy: &CopyArguments) -> Result<()> {
    client.get_socket_path(copy.gateway.as_deref())?;
    tervol_api::validate_name(&arguments.name)?;
    let (mut reloaded_client, mut peer, mut previous_message) = (None, None, None);
    let mut schedule = Schedule { last_round: None, failure_times: None };
    loop {
        let current_client = reloaded_client.as_ref().unwrap_or(client);
        let delay = match take_step(current_client, &mut peer, &mut schedule, arguments, copy).await {
            Ok(Outcome::Ended(message)) => {
                print_note(message);
                std::process::exit(ENDED_EXIT_CODE)
            }
            Ok(Outcome::Wait(delay)) => delay,
            Err(error) if super::pair::is_superseded(&error) => MAX_SLEEP / 4,
            Err(error) if is_permanent(&error) => return Err(error),
            Err(error) => {
                let message = format!("warning: {error:#}");
                if previous_message.as_ref() != Some(&message) || schedule.failure_times.is_none() {
                    print_note(&message);
                }
                previous_message = Some(message);
                let now = Instant::now();
                schedule.failure_times.get_or_insert((now, now)).1 = now;
                // The credentials may have been rotated.
                (reloaded_client, peer) = (Client::load(&client.config_path).ok().or(reloaded_client), None);
                MAX_SLEEP
            }
        };
        tokio::time::sleep(delay).await;
    }
}

fn is_permanent(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ClientError::Api(
            ApiError::Forbidden | ApiError::OutsideTenant { .. } | ApiError::ClusterVersionTooLow { .. }
        ))
    )
}
