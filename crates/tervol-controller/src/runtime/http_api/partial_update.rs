//! `PUT` bodies whose omitted fields keep their values.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::sync::Mutex;

use super::{ApiResult, Context, execute_checked_request, read_state};
use crate::{AdminRequest, ClusterState};
use tervol_api::ApiError;

/// Keeps one update from restoring the old value of a field that a concurrent one sets.
pub(super) static UPDATE_LOCK: Mutex<()> = Mutex::const_new(());

#[derive(Serialize, Deserialize)]
pub(super) struct PartialUpdate(Map<String, Value>);

impl PartialUpdate {
    /// Removes the field `name`, which the caller applies by itself.
    pub fn take_field<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, ApiError> {
        let value = self.0.remove(name).map(T::deserialize).transpose();
        value.map_err(|error| ApiError::MalformedRequest { reason: format!("{name}: {error}") })
    }

    pub fn apply_to<T: Serialize + DeserializeOwned>(self, current: T) -> Result<T, ApiError> {
        let mut value = serde_json::json!(current);
        value.as_object_mut().expect("`T` is a struct").extend(self.0);
        T::deserialize(value).map_err(|error| ApiError::MalformedRequest { reason: error.to_string() })
    }

    /// Executes `build_request` of the current value with this update's fields replaced.
    pub async fn execute_update<T: Serialize + DeserializeOwned>(
        self,
        context: &Context,
        read_current: impl Fn(&ClusterState) -> Result<T, ApiError>,
        build_request: impl FnOnce(T) -> AdminRequest,
    ) -> ApiResult {
        let _guard = UPDATE_LOCK.lock().await;
        let updated = self.apply_to(read_state(context, &read_current).await??)?;
        execute_checked_request(context, build_request(updated), |state| read_current(state).map(drop)).await
    }
}
