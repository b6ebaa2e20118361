//! The controllers' membership and version, and the discovery of added controllers.

use reqwest::{Method, Response};
use tervol_protocol::ClusterInfo;
use tervol_transport::ClusterInfoFile;

use super::{ApiClient, ClientError};
use crate::{
    AddControllerRequest, ApiError, CONTROLLER_NAMES_HEADER, CONTROLLERS_HEADER, FinalizeRequest, UpgradeStatus,
    validate_node_name,
};

const MAX_ADDRESS_COUNT: usize = 64;

impl ApiClient {
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus, ClientError> {
        self.send_request(Method::GET, "upgrade", |request| request).await
    }

    /// Returns the cluster version.
    pub async fn finalize_upgrade(&self, body: FinalizeRequest) -> Result<u32, ClientError> {
        self.send_request(Method::POST, "upgrade/finalization", |request| request.json(&body)).await
    }

    /// Returns when the controller votes.
    pub async fn add_controller(&self, name: &str, body: &AddControllerRequest) -> Result<(), ClientError> {
        self.send_request(Method::PUT, &format_controller_path(name)?, |request| request.json(body)).await
    }

    pub async fn remove_controller(&self, name: &str) -> Result<(), ClientError> {
        if self.get_status().await?.controllers.iter().all(|controller| controller.name != name) {
            return Err(ApiError::UnknownController { name: name.into() }.into());
        }
        match self.send_request(Method::DELETE, &format_controller_path(name)?, |request| request).await {
            // An earlier attempt has succeeded.
            Err(ClientError::Api(ApiError::UnknownController { .. })) => Ok(()),
            result => result,
        }
    }

    /// Also tries the added controllers that `file` has, and keeps it current.
    pub fn with_cluster_info_file(self, file: ClusterInfoFile) -> Self {
        self.add_addresses(&file.read_info().controller_addresses);
        Self { cluster_info_file: Some(file), ..self }
    }

    pub(super) fn record_added_controllers(&self, response: &Response) {
        let Some(header) = response.headers().get(CONTROLLERS_HEADER).and_then(|value| value.to_str().ok()) else {
            return;
        };
        let controller_addresses = Vec::from_iter(header.split_terminator(',').map(String::from));
        self.add_addresses(&controller_addresses);
        // Only the leader's list is current.
        if let Some(file) = self.cluster_info_file.as_ref().filter(|_| response.status().is_success())
            && let Err(error) = file.save_update(ClusterInfo { controller_addresses, ..ClusterInfo::default() })
        {
            tracing::warn!(%error, "cannot store the addresses of the added controllers");
        }
    }

    pub(super) fn record_controller_names(&self, response: &Response) {
        if let Some(header) = response.headers().get(CONTROLLER_NAMES_HEADER).and_then(|value| value.to_str().ok()) {
            let pairs = header.split(',').filter_map(|entry| entry.split_once('='));
            *self.names.lock().expect("no task panics while it holds the names") =
                pairs.map(|(name, address)| (address.into(), name.into())).collect();
        }
    }

    pub(super) fn describe_controller(&self, address: &str) -> String {
        let names = self.names.lock().expect("no task panics while it holds the names");
        names.get(address).map_or_else(|| address.into(), |name| format!("{name} at {address}"))
    }

    fn add_addresses(&self, new_addresses: &[String]) {
        self.has_cluster_grown.fetch_or(!new_addresses.is_empty(), std::sync::atomic::Ordering::Relaxed);
        let mut addresses = self.lock_addresses();
        for address in new_addresses {
            if !addresses.contains(address) && addresses.len() < MAX_ADDRESS_COUNT {
                addresses.push(address.clone());
            }
        }
    }
}

fn format_controller_path(name: &str) -> Result<String, ApiError> {
    validate_node_name(name).map(|()| format!("controllers/{name}"))
}
