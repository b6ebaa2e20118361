//! `tervol volume import` from a pipe and from an NBD server.

use anyhow::Result;
use tervol_harness::backup::TestRepository;

use crate::backups::run_script;

#[test]
fn import_only_complete_images_from_pipes_and_nbd_servers() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    let script = r#"
        head --bytes 3M /dev/urandom >image; truncate --size 9M image; head --bytes 5120 /dev/urandom >>image
        cp image expected; truncate --size 9224K expected
        qemu-img convert -O qcow2 image image.qcow2
        cat image | tervol volume import piped - --size 9221KiB
        tervol volume import substituted <(cat image) --size 9221KiB
        qemu-nbd --fork --read-only --format qcow2 --socket "$PWD/qemu.sock" image.qcow2 >/dev/null 2>&1
        tervol volume import served "nbd+unix:///?socket=$PWD/qemu.sock"
        tervol snapshot create piped first
        tervol volume import copied "$(tervol snapshot uri piped first)"
        for volume in piped substituted served copied; do tervol volume export $volume - | cmp - expected; done

        check_refusal() { ! tervol volume import refused - "${@:2}" 2>message && grep -e "$1" message; }
        check_refusal --size <image
        check_refusal 'has ended after input_bytes=0' --size 8MiB </dev/null
        head --bytes 8M image | check_refusal 'has ended after input_bytes=8388608' --size 9224KiB
        head --bytes -512 expected | check_refusal 'has ended after input_bytes=9444864' --size 9224KiB
        qemu-img convert -O vpc -o subformat=fixed image image.vhd
        check_refusal 'VHD footer' --size "$(stat --format %s image.vhd)" <image.vhd
        check_refusal 'is longer' --size 8MiB <image
        check_refusal 'qcow2 header' --size 9224KiB <image.qcow2
        tervol volume show refused 2>&1 | grep 'does not exist'"#;
    run_script(&cluster, script)?;
    cluster.close();
    Ok(())
}
