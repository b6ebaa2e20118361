//! The query of the web page.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::{Health, TopOrder};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
pub enum PageView {
    Top,
    Gateways,
    Events,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
pub struct PageQuery {
    /// Lists only this server's volumes and events.
    pub server: Option<String>,
    /// Lists only this volume and its events.
    pub volume: Option<String>,
    /// Lists the volumes whose names contain this text, ignoring case.
    pub search: Option<String>,
    /// Lists the volumes whose names are greater than this one.
    pub after: Option<String>,
    /// Lists only the volumes with this health.
    pub health: Option<Health>,
    /// Shows one list instead of the servers and volumes.
    #[param(inline)]
    pub view: Option<PageView>,
    /// The order of the view `top`.
    #[param(inline)]
    pub sort: Option<TopOrder>,
    /// Lists only this actor's events.
    pub actor: Option<String>,
    /// Lists the first events with a greater sequence number.
    pub after_sequence: Option<u64>,
    /// Lists the last events with a lower sequence number.
    pub before_sequence: Option<u64>,
    /// Stops the page from updating itself.
    pub is_paused: bool,
}

impl PageQuery {
    pub fn is_overview(&self) -> bool {
        [&self.server, &self.volume, &self.search, &self.after].into_iter().all(Option::is_none)
            && self.health.is_none()
            && self.view.is_none()
    }

    /// The link is relative, so it also works behind a proxy.
    pub fn format_link(&self) -> String {
        format!("?{}", serde_urlencoded::to_string(self).expect("every field is a scalar"))
    }
}
