//! Backups that fail, overlap or share their repository, and restores that are interrupted.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

#[test]
fn keep_the_backups_and_metrics_of_two_clusters_apart() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let (production, staging) = (repository.start_cluster(3)?, repository.start_cluster(3)?);
    let commands = list_service_commands()?;
    let read_time = |environment: &str| {
        let script = format!("VOLUMES=db; {environment} {} >/dev/null || true; tail -n +3 db.prom", commands[2]);
        let output = run_script(&staging, &script)?;
        anyhow::Ok(output.trim().split_once("volume=\"db\"} ").context("db has no sample")?.1.parse::<u64>()?)
    };
    ensure!(read_time("")? == 0, "the repository does not exist");
    run_line(&production, "backup init")?;
    for cluster in [&production, &staging] {
        run_line(cluster, "volume create db --size 1MiB")?;
    }
    for name in ["first", "second"] {
        run_line(&production, &format!("backup create db --name {name}"))?;
    }
    ensure!(read_time("")? == 0, "a backup of another cluster counts");

    let script = format!("VOLUMES=db RETENTION='--keep-last 1' CREATE_OPTIONS=\n{}", commands.join("\n"));
    run_script(&staging, &format!("{script}\n{script}"))?;
    let backups = read_json(&staging, "backup list")?;
    ensure!(backups.as_array().map(Vec::len) == Some(3) && backups[0]["name"] == "first", "backups={backups}");
    ensure!(
        backups[2]["unix_seconds"] == read_time("TERVOL_BACKUP_KEY_FILE=missing")?,
        "an error has changed the sample"
    );
    check_refusal(&staging, "backup prune --keep-last 1 --volumes db", "--cluster")?;
    production.close();
    staging.close();
    Ok(())
}

#[test]
fn end_the_protection_of_a_restore_from_another_host_or_after_its_completion() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 16 * MIB)?.fill()?;
    run_line(&cluster, "backup init")?;
    run_line(&cluster, "backup create db --name first")?;
    let count_restores = || anyhow::Ok(read_json(&cluster, "backup list")?[0]["restore_count"].take());
    let command = spawn_line(&cluster, "backup restore first copy --max-rate 1kB")?;
    wait_for_json(&cluster, "backup list", |backups| backups[0]["restore_count"] == 1)?;
    wait_for_json(&cluster, "volume show copy", |volume| !volume["attachment"].is_null())?;
    drop(command);
    wait_for_json(&cluster, "volume show copy", |volume| volume["attachment"].is_null())?;
    run_script(&cluster, "cp -a \"$TERVOL_BACKUP_REPOSITORY\" protected")?;
    run_script(&cluster, "unshare --uts sh -ec 'hostname other; \"$BINARY\" backup restore first copy'")?;
    assert_eq!(count_restores()?, 0);

    // The state after a kill between the completion of the volume and the update of the catalog.
    run_script(&cluster, "rm -r \"$TERVOL_BACKUP_REPOSITORY\"; mv protected \"$TERVOL_BACKUP_REPOSITORY\"")?;
    check_refusal(&cluster, "backup restore first copy", "an earlier restore to copy has ended")?;
    assert_eq!(count_restores()?, 0);

    let script = "mount --bind -o ro \"$TERVOL_BACKUP_REPOSITORY\" \"$TERVOL_BACKUP_REPOSITORY\"
        \"$BINARY\" backup restore first second 2>/dev/full";
    run_script(&cluster, &format!("unshare --mount sh -ec '{script}'"))?;
    cluster.check_export("second", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}

#[test]
fn continue_incrementally_after_a_migration() -> Result<()> {
    let repository = TestRepository::new(true)?;
    let cluster = repository.start_cluster(3)?;
    let _minio = repository.start_minio(&cluster)?;
    ["db", "wal", "other"].iter().try_for_each(|name| cluster.create_volume(name, 4 * MIB)?.fill())?;
    // Without a cluster, nothing shows that its upgrade is finalized.
    run_script(&cluster, "TERVOL_CONFIG=missing tervol backup init 2>&1 | grep 'it has format 1'")?;
    for line in ["db --name single", "wal db --name group", "other --name other"] {
        run_line(&cluster, &format!("backup create {line}"))?;
    }
    let expected = read_json(&cluster, "backup list")?;
    run_script(&cluster, "TERVOL_CONFIG=missing tervol backup migrate 2>&1 | grep -e --force")?;
    for has_changed in [true, false] {
        assert_eq!(read_json(&cluster, "backup migrate")?["has_changed"], has_changed);
    }
    check_refusal(&cluster, "backup migrate --abort", "cannot return to format 1")?;
    assert_eq!(read_json(&cluster, "backup list")?, expected);
    assert_eq!(read_json(&cluster, "backup list --volumes wal")?, serde_json::json!([expected[1]]));
    check_refusal(&cluster, "backup create other --name group", "already exists")?;
    let result = read_json(&cluster, "backup create db other --name merged")?;
    ensure!(result["uploaded_bytes"].as_u64() < Some(MIB), "result={result}");
    for line in ["prune single group other", "verify", "restore merged db=copy"] {
        run_line(&cluster, &format!("backup {line}"))?;
    }
    cluster.check_export("copy", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}

#[test]
fn report_a_lost_catalog_and_take_a_new_backup() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", MIB)?.fill()?;
    let script = r#"tervol backup init
        tervol backup create db --name first 2>&1 | (! grep warning)
        rm --recursive "$TERVOL_BACKUP_REPOSITORY"/volumes/*"#;
    run_script(&cluster, script)?;
    check_refusal(&cluster, "backup list --volumes db", "it is missing")?;
    check_refusal(&cluster, "backup restore first copy --scan-catalogs", "it is missing")?;
    run_script(&cluster, "tervol backup create db --name second 2>&1 | grep 'warning: .*it is missing'")?;
    run_line(&cluster, "backup restore second copy")?;
    cluster.check_export("copy", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}

#[test]
fn replace_an_incomplete_backup_that_does_not_fit() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 24 * MIB)?.fill()?;
    run_line(&cluster, "snapshot create db full")?;
    cluster
        .connect_export("db")?
        .execute_command(tervol_nbd::client::Command::Trim { offset: 4 * MIB, length: 20 << 20 })?;
    run_line(&cluster, "snapshot create db trimmed")?;
    wait_until(STEP_TIMEOUT, || run_line(&cluster, "snapshot rollback db full"))?;
    let script = "export TERVOL_BACKUP_REPOSITORY=disk; mount --mkdir --types tmpfs --options size=12m none disk
        tervol backup init
        tervol backup create db --name first 2>&1 | grep 'No space left'
        tervol snapshot rollback db trimmed
        tervol backup create db --name second 2>/dev/full
        tervol backup restore second copy";
    run_script(&cluster, &format!("export -f tervol; unshare --mount bash -eu <<'SCRIPT'\n{script}\nSCRIPT"))?;
    cluster.check_export("copy", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}

#[test]
fn take_a_new_backup_if_an_incomplete_one_keeps_failing() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", MIB)?.fill()?;
    run_line(&cluster, "backup init")?;
    // No object can be written under a file.
    let data_path = repository.get_path().join("data");
    fs::write(&data_path, "")?;
    for index in 0..4 {
        check_refusal(&cluster, &format!("backup create db --name b{index}"), &format!("\"b{index}\" is incomplete"))?;
    }
    assert_eq!(read_json(&cluster, "snapshot list db")?.as_array().map(Vec::len), Some(2));
    fs::remove_file(data_path)?;
    run_line(&cluster, "backup create db --name last")?;
    run_line(&cluster, "backup verify b0 b3 last")?;
    cluster.close();
    Ok(())
}

#[test]
fn start_again_after_another_command_has_superseded_the_backup() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    run_line(&cluster, "volume create db --size 4MiB")?;
    run_line(&cluster, "backup init")?;
    run_line(&cluster, "backup create db --name base")?;
    write_random_data(&cluster, "db", 0, 4 * MIB)?;
    let mut command = spawn_line(&cluster, "backup create db --name slow --max-rate 1MB")?;
    wait_for_json(&cluster, "backup list", |backups| backups[1]["name"] == "slow")?;
    kill_process(Pid::from_child(&command), Signal::STOP)?;
    run_line(&cluster, "backup create db --name full --full")?;
    kill_process(Pid::from_child(&command), Signal::CONT)?;
    command.wait_for_success(STEP_TIMEOUT)?;
    run_line(&cluster, "backup verify slow full")?;
    cluster.close();
    Ok(())
}

/// A forced recovery deletes a damaged snapshot, and the volume then has other content.
#[test]
fn take_no_new_snapshot_after_the_loss_of_the_own_one() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 64 * MIB)?.fill()?;
    run_line(&cluster, "backup init")?;
    let mut command = spawn_line(&cluster, "backup create db --name slow --max-rate 1MB")?;
    wait_for_json(&cluster, "backup list", |backups| backups[0]["name"] == "slow")?;
    let snapshots = read_json(&cluster, "snapshot list db")?;
    run_line(&cluster, &format!("snapshot delete db {}", snapshots[0]["name"].as_str().context("no snapshot")?))?;
    assert!(!command.wait()?.success(), "the command has stored a later snapshot");
    assert_eq!(read_json(&cluster, "snapshot list db")?, serde_json::json!([]));
    cluster.close();
    Ok(())
}

/// Without its reserve file, a directory is like a bucket.
#[test]
fn prune_a_store_that_takes_no_new_catalog() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 4 * MIB)?.fill()?;
    let script = "export TERVOL_BACKUP_REPOSITORY=disk; mount --mkdir --types tmpfs --options size=12m none disk
        tervol backup init
        tervol backup create db --name first
        tervol backup create db --name second --full
        rm disk/catalog/reserve
        cat /dev/zero >disk/filler || true
        tervol backup prune --keep-last 1 | grep 'Removed first'
        tervol backup verify second";
    run_script(&cluster, &format!("export -f tervol; unshare --mount bash -eu <<'SCRIPT'\n{script}\nSCRIPT"))?;
    cluster.close();
    Ok(())
}
