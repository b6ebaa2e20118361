//! Checks that every replica, read alone from its stopped server, holds the same correct image.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use tervol_protocol::ReplicaId;

use crate::cluster::{LocalCluster, STEP_TIMEOUT};
use crate::process::{map_in_parallel, run_command};
use crate::volume::CheckedVolume;

impl LocalCluster {
    /// The final check of a test: reads each volume back through NBD, then runs `compare_replicas`.
    pub fn verify_volumes(&self, volumes: &[CheckedVolume]) -> Result<()> {
        map_in_parallel(volumes, CheckedVolume::read_back)?;
        self.compare_replicas(volumes)
    }

    /// Stops the cluster and exports all in-sync replicas of `volumes`, which must be idle and become healthy.
    /// Fails if an image differs from another or from what the harness wrote.
    pub fn compare_replicas(&self, volumes: &[CheckedVolume]) -> Result<()> {
        let names: Vec<_> = volumes.iter().map(|volume| volume.name.as_str()).collect();
        self.compare_images(&names, |volume_index, path| volumes[volume_index].check_image(path))
    }

    /// Like `compare_replicas`, for any data: `hash_image` gets an index into `volume_names` and an exported image.
    pub fn compare_images(
        &self,
        volume_names: &[&str],
        hash_image: impl Fn(usize, &Path) -> Result<blake3::Hash> + Sync,
    ) -> Result<()> {
        let mut statuses = Vec::new();
        for name in volume_names {
            self.wait_until_healthy(name, STEP_TIMEOUT)?;
            // Only two replicas must hold a saved write. The online comparison returns once all three have applied it.
            self.run_tervol(&["volume", "verify", name])?;
            statuses.push(self.wait_until_healthy(name, STEP_TIMEOUT)?);
        }
        self.stop_all_nodes()?;

        // An export locks the data directory, so each server exports its replicas one at a time.
        let hashes = map_in_parallel(&self.list_node_names("server")?, |server| {
            let path = self.get_scratch_directory().join(format!("{server}.img"));
            let mut hashes = Vec::new();
            for (volume_index, status) in statuses.iter().enumerate().filter(|(_, status)| status.is_in_sync_on(server))
            {
                // The server may not yet have deleted the retained predecessor of a rebuilt replica.
                let rebuilt =
                    status.replicas.iter().find(|replica| replica.server == *server && replica.proof.is_some());
                self.export_replica(server, &status.name, rebuilt.map(|replica| replica.replica_id), &path)?;
                let hash = hash_image(volume_index, &path).with_context(|| format!("replica on {server} is wrong"))?;
                fs::remove_file(&path)?;
                hashes.push((volume_index, server.clone(), hash));
            }
            Ok(hashes)
        })?;
        for (volume_index, name) in volume_names.iter().enumerate() {
            let replicas: Vec<_> = hashes.iter().flatten().filter(|(index, ..)| *index == volume_index).collect();
            ensure!(replicas.len() >= 3, "volume={name} has only these in-sync replicas: {replicas:?}");
            let is_identical = replicas.iter().all(|(.., hash)| *hash == replicas[0].2);
            ensure!(is_identical, "the replicas of volume={name} differ: {replicas:?}");
        }
        Ok(())
    }

    /// Writes the replica that the stopped `server` holds to `output_path`.
    pub fn export_replica(
        &self,
        server: &str,
        volume_name: &str,
        replica_id: Option<ReplicaId>,
        output_path: &Path,
    ) -> Result<()> {
        let mut command = self.create_tervol_command();
        command.args(["replica", "export", "--volume", volume_name, "--output"]).arg(output_path);
        command.args(replica_id.map(|id| format!("--replica-id={id}")));
        run_command(command.arg("--data-directory").arg(self.get_node(server)?.data_directory)).map(drop)
    }
}
