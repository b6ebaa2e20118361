//! An export that is killed leaves no partial result.

use anyhow::Result;
use tervol_harness::process::{locate_binary, run_command};

use crate::support::*;

#[test]
fn leave_no_partial_image_of_killed_replica_export() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", 4 * MIB)?.fill()?;
    run_line(&cluster, "volume verify db")?;
    cluster.kill_node("server-1")?;
    let output = cluster.get_scratch_directory().join("db.raw");
    let mut command = cluster.get_network().create_command("env");
    command.args(["--default-signal=XFSZ", "prlimit", &format!("--fsize={MIB}"), "--core=0"]).arg(locate_binary()?);
    command.args(["replica", "export", "--volume", "db", "--output"]).arg(&output);
    command.arg("--data-directory").arg(cluster.get_cluster_directory().join("data/server-1"));
    assert_error(run_command(&mut command), "SIGXFSZ");
    assert!(!output.exists(), "a partial image has the output's name");
    cluster.close();
    Ok(())
}
