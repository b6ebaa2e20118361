//! `tervol recovery resume`, as an operator runs it: read the plan, then confirm its ID.

use std::process::Output;

use anyhow::{Context, Result, ensure};

use super::{LocalCluster, STEP_TIMEOUT};
use crate::process::wait_until;

impl LocalCluster {
    pub fn read_resumption_id(&self) -> Result<String> {
        let plan: serde_json::Value = serde_json::from_str(&self.run_tervol(&["recovery", "resume", "--json"])?)?;
        Ok(plan["plan_id"].as_str().context("the plan has no plan_id")?.into())
    }

    /// Reads the plan again if it changes before its confirmation, as when another server connects.
    pub fn confirm_resumption(&self, options: &[&str]) -> Result<Output> {
        wait_until(STEP_TIMEOUT, || {
            let arguments = ["recovery", "resume", "--confirm", &self.read_resumption_id()?];
            let output = self.create_tervol_command().args(arguments).args(options).output()?;
            let is_outdated = String::from_utf8_lossy(&output.stderr).contains("not the ID of the current plan");
            ensure!(!is_outdated, "the plan keeps changing: {output:?}");
            Ok(output)
        })
    }

    pub fn unlock_controllers(&self) -> Result<()> {
        let output = self.confirm_resumption(&["--controllers-only"])?;
        ensure!(output.status.success(), "the controllers stay locked: {output:?}");
        Ok(())
    }
}
