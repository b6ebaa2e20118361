//! `tervol volume label`

use anyhow::{Context, Result, ensure};
use tervol_api::LabelChanges;
use tervol_protocol::Labels;

use super::Client;
use crate::output::Format;

#[derive(clap::Args)]
pub struct LabelCommand {
    name: String,
    /// Labels to add or replace
    #[arg(value_name = "KEY=VALUE")]
    labels: Vec<String>,
    /// Remove this label, if the volume has it. May be repeated
    #[arg(long, value_name = "KEY")]
    remove: Vec<String>,
    #[command(flatten)]
    format: Format,
}

impl LabelCommand {
    fn collect_changes(&self) -> Result<LabelChanges> {
        let mut changes = LabelChanges::from_iter(self.remove.iter().map(|key| (key.clone(), None)));
        for label in &self.labels {
            let (key, value) = label
                .split_once('=')
                .with_context(|| format!("label={label:?} is not KEY=VALUE. To remove a label, pass --remove KEY"))?;
            ensure!(changes.insert(key.into(), Some(value.into())).is_none(), "label key={key:?} is given twice");
        }
        Ok(changes)
    }

    pub async fn run_command(self, client: &Client) -> Result<()> {
        let changes = self.collect_changes()?;
        let volume = match changes.is_empty() {
            true => client.api.get_volume(&self.name).await?,
            false => client.api.set_labels(&self.name, &changes).await?,
        };
        self.format.print_value(&volume.labels, |labels| match labels.is_empty() {
            true => format!("{} has no labels", self.name),
            false => Vec::from_iter(format_labels(labels)).join("\n"),
        })
    }
}

/// Returns one line for each label.
pub fn format_labels(labels: &Labels) -> impl Iterator<Item = String> {
    labels.iter().map(|(key, value)| format!("{key}={value}"))
}
