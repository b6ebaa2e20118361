//! Random snapshot operations, clones and snapshot reads.

use rand::prelude::*;
use tervol_controller::{AdminRequest, GroupRequest, SnapshotCommandKind};

use super::{Action, FaultInjector};
use crate::cluster::get_volume_name;
use crate::config::choose;
use crate::{Address, SnapshotQuery};

const MAX_SNAPSHOT_COUNT: usize = 6;
const MAX_CLONE_COUNT: usize = 4;

impl FaultInjector<'_> {
    pub(super) fn use_snapshots(&mut self) {
        let volume = self.sample_volume();
        let snapshots = self.simulation.list_snapshots(volume);
        let is_below_limit = snapshots.len() < MAX_SNAPSHOT_COUNT;
        let existing_name = snapshots.choose(&mut self.random).map(|snapshot| snapshot.name.clone());
        let clone_count = self.simulation.count_guests() - self.simulation.get_config().volume_count;
        match (self.random.random_range(0..24), existing_name) {
            (20.., _) => self.use_groups(volume),
            (18..20, _) if volume >= self.simulation.get_config().volume_count => {
                let update = tervol_controller::VolumeUpdate::Flatten;
                self.submit_request(AdminRequest::UpdateVolume { name: get_volume_name(volume), update });
            }
            (0..4, Some(name)) => self.start_reader(volume, &name),
            (4..7, Some(name)) => self.request_rollback(volume, &name),
            (7..10, Some(name)) if clone_count < MAX_CLONE_COUNT => {
                for _ in 0..choose(&mut self.random, &[1, 1, 2, 3]).min(MAX_CLONE_COUNT - clone_count) {
                    let (clone, request) = self.simulation.build_clone_request(volume, &name);
                    if self.submit_request(request) {
                        self.repeated_clones.push(clone);
                    }
                }
                match self.random.random_range(0..4) {
                    0 => self.request_change(volume, SnapshotCommandKind::Delete, &name),
                    1 | 2 if volume > 0 && !self.repeated_clones.contains(&volume) => self.delete_volume(volume),
                    _ => {}
                }
            }
            (choice, Some(name)) if (10..13).contains(&choice) || !is_below_limit => {
                if self.random.random() {
                    self.start_reader(volume, &name);
                }
                self.request_change(volume, SnapshotCommandKind::Delete, &name);
            }
            _ => {
                // Names recur, so a late request may meet another snapshot of the same name.
                let name = format!("snapshot-{}", self.random.random_range(0..2 * MAX_SNAPSHOT_COUNT));
                self.request_change(volume, SnapshotCommandKind::Create, &name);
            }
        }
    }

    fn use_groups(&mut self, volume: usize) {
        let groups = self.simulation.list_snapshots(volume).iter().filter_map(|snapshot| snapshot.group);
        let group_id = groups.choose(&mut self.random).map(|group| group.group_id);
        let has_room = |volume: &usize| {
            self.simulation.find_volume_config(*volume).is_some()
                && self.simulation.list_snapshots(*volume).len() < MAX_SNAPSHOT_COUNT
        };
        let volumes: Vec<_> = (0..self.simulation.count_guests()).filter(has_room).collect();
        let request = match (self.random.random_range(0..4), group_id) {
            (0, Some(group_id)) => self.simulation.build_group_request(GroupRequest::Delete { group_id }),
            (1, Some(group_id)) => {
                volumes.iter().for_each(|volume| self.simulation.suspend_guest(*volume, self.failure_timeout / 2));
                self.simulation.build_group_request(GroupRequest::Rollback { group_id, is_purged: true })
            }
            _ => {
                self.simulation.start_burst(8);
                let name = format!("snapshot-{}", self.random.random_range(0..8 * MAX_SNAPSHOT_COUNT));
                self.simulation.build_group_creation(&name, volumes)
            }
        };
        self.submit_request(request);
    }

    fn request_change(&mut self, volume: usize, kind: SnapshotCommandKind, name: &str) {
        let request = self.simulation.build_snapshot_request(volume, kind, name);
        self.submit_request(request);
    }

    /// A client repeats a request whose answer it has missed. Returns whether this one will.
    fn submit_request(&mut self, request: AdminRequest) -> bool {
        self.simulation.submit_admin_request(request.clone());
        let is_repeated = self.random.random_bool(0.3);
        if is_repeated {
            let delay = self.sample_fault_duration();
            self.schedule_action(delay, Action::Submit(request));
        }
        is_repeated
    }

    /// The guest leaves for a moment, or is detached by force and keeps writing, or stays and so prevents the rollback.
    fn request_rollback(&mut self, volume: usize, name: &str) {
        match self.random.random_range(0..5) {
            0..2 => {
                self.simulation.suspend_guest(volume, self.failure_timeout / choose(&mut self.random, &[2, 20, 200]))
            }
            2..4 => _ = self.simulation.request_forced_detach(volume),
            _ => {}
        }
        self.request_change(volume, SnapshotCommandKind::Rollback, name);
    }

    fn delete_volume(&mut self, volume: usize) {
        self.simulation.retire_guest(volume);
        for divisor in [1000, 20, 2] {
            self.schedule_action(self.failure_timeout / divisor, Action::DeleteVolume(get_volume_name(volume)));
        }
    }

    fn start_reader(&mut self, volume: usize, name: &str) {
        let gateway = self.sample_gateway();
        let sample_query = |_| {
            let block = self.simulation.sample_block(&mut self.random);
            let wide_blocks = block.saturating_sub(300)..block + choose(&mut self.random, &[1, 300, 1 << 19]);
            match self.random.random_range(0..4) {
                0 => SnapshotQuery::Allocation(wide_blocks),
                1 => SnapshotQuery::Changes(wide_blocks, self.random.random_range(0..MAX_SNAPSHOT_COUNT)),
                _ => SnapshotQuery::Read(block..block + choose(&mut self.random, &[1, 1, 8])),
            }
        };
        let queries = (0..6).map(sample_query).collect();
        if self.simulation.is_running(Address::Gateway(gateway)) {
            self.simulation.start_reader(gateway, volume, name, queries);
        }
    }
}
