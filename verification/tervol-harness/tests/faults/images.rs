//! Import and export of raw images.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Stdio;

use anyhow::Result;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::wait_until;
use tervol_nbd::client::AllocationClient;

use crate::scenario::*;

const GIB: u64 = 1 << 30;

#[test]
fn import_and_export_sparse_image() -> Result<()> {
    let cluster = FaultCluster::start(&FaultOptions::default())?;
    let get_path = |name: &str| cluster.get_scratch_directory().join(name).display().to_string();
    let (input, output) = (get_path("input.raw"), get_path("output.raw"));
    let alternating_blocks = [generate_data(1, 4096), vec![0; 4096]].concat().repeat(300);
    // The last extent makes the size unaligned, and the zeros are allocated in the file.
    let extents = [
        (0, generate_data(2, 5 * MIB)),
        (8 * MIB, vec![0; 4 * MIB as usize]),
        (GIB - MIB, alternating_blocks),
        (100 * GIB + 7, generate_data(3, 100)),
    ];
    let file = File::create(&input)?;
    extents.iter().try_for_each(|(offset, data)| file.write_all_at(data, *offset))?;
    let (size_bytes, data_bytes) = (100 * GIB + 4096, 5 * MIB + 301 * 4096);

    cluster.check_refusal(&["volume", "import", VOLUME, &input, "--size", "1GiB"], "is less than image_bytes")?;
    cluster.run_tervol(&["volume", "import", VOLUME, &input])?;
    cluster.check_refusal(&["volume", "import", VOLUME, &input], "already exists")?;
    cluster.kill_node(&cluster.get_volume_status(VOLUME)?.primary.expect("the volume has a primary"))?;
    cluster.run_tervol(&["volume", "export", VOLUME, &output])?;
    let image = File::open(&output)?;
    assert_eq!(image.metadata()?.len(), size_bytes);
    assert!(image.metadata()?.blocks() * 512 < 2 * data_bytes, "the export is not sparse");
    for (offset, expected) in &extents {
        let mut data = vec![0; expected.len()];
        image.read_exact_at(&mut data, *offset)?;
        assert!(data == *expected, "the extent at offset={offset} is wrong");
    }

    let mut client = AllocationClient::connect(cluster.run_tervol(&["volume", "uri", VOLUME])?.trim())?;
    let ranges = client.list_data_ranges(0..size_bytes)?;
    assert_eq!(ranges.iter().map(|range| range.end - range.start).sum::<u64>(), data_bytes);
    cluster.check_refusal(&["volume", "export", VOLUME, &get_path("second.raw")], "is attached")?;
    cluster.check_refusal(&["volume", "export", VOLUME, &output, "--allow-attached"], "already exists")?;
    cluster.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
    cluster.run_tervol(&["volume", "export", "db@first", &get_path("snapshot.raw")])?;
    let mut data = vec![0; 5 * MIB as usize];
    File::open(get_path("snapshot.raw"))?.read_exact_at(&mut data, 0)?;
    assert!(data == extents[0].1, "the snapshot's first extent is wrong");
    fs::write(&input, b"QFI\xfb and more")?;
    cluster.check_refusal(&["volume", "import", "other", &input], "qcow2 header")?;
    cluster.close()
}

#[test]
fn delete_volume_of_failed_import() -> Result<()> {
    let cluster = FaultCluster::start(&FaultOptions::default())?;
    let input = cluster.get_scratch_directory().join("input.raw");
    fs::write(&input, generate_data(1, MIB))?;
    cluster.pause_node(GATEWAY)?;
    let mut command = cluster.create_tervol_command();
    let import = command.args(["volume", "import", VOLUME]).arg(&input).stderr(Stdio::piped()).spawn()?;
    wait_until(TIMEOUT, || cluster.get_volume_status(VOLUME))?;
    cluster.kill_node(GATEWAY)?;
    let output = import.wait_with_output()?;
    assert!(!output.status.success() && String::from_utf8(output.stderr)?.contains("was deleted"));
    assert!(cluster.list_volume_statuses()?.is_empty());
    cluster.close()
}
