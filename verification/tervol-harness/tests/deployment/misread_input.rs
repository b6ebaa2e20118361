//! Input that has two plausible meanings is refused.

use std::fs;

use anyhow::Result;

use crate::support::*;

#[test]
fn refuse_ambiguous_units_and_misplaced_keys() -> Result<()> {
    let cluster = start_cluster()?;
    let original = fs::read_to_string(cluster.get_cluster_directory().join("config/controller-1.toml"))?;
    let path = cluster.get_cluster_directory().join("config/edited.toml");
    let mut with_months: toml::Table = original.parse()?;
    with_months.insert("replacement_delay".into(), "5M".into());
    for (text, expected) in [
        (with_months.to_string(), "write m for minutes"),
        (format!("{original}\nmetrics_address = \"127.0.0.1:9100\"\n"), "above [members]"),
    ] {
        fs::write(&path, text)?;
        assert_error(run_line(&cluster, &format!("controller --config {}", path.display())), expected);
    }
    assert_error(run_line(&cluster, "retention period 1h30M"), "write m for minutes");
    run_line(&cluster, "retention period 2months")?;
    assert_error(run_line(&cluster, "rebuild limits --max-rate 100Mb/s"), "bits");
    cluster.close();
    Ok(())
}
