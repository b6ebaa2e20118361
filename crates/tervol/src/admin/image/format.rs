//! Recognizes files that are mistaken for raw images.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Result, bail};

/// The offset, from the end if it is negative; the bytes there; the name of the format.
type Signature = (i64, &'static [u8], &'static str);

const DISK_IMAGES: &[Signature] = &[
    (0, b"QFI\xfb", "qcow2"),
    (0, b"QED\0", "QED"),
    (0, b"KDMV", "VMDK"),
    (0, b"COWD", "VMDK"),
    (0, b"\xbe\xba\xfe\xca\0\0\0\0", "VMDK"),
    (0, b"# Disk DescriptorFile", "VMDK"),
    (0, b"vhdxfile", "VHDX"),
    (0, b"conectix", "VHD"),
    (-512, b"conectix", "VHD"),
    (64, b"\x7f\x10\xda\xbe", "VDI"),
    (0, b"WithoutFreeSpace", "Parallels"),
    (0, b"WithouFreSpacExt", "Parallels"),
    (0, b"Bochs Virtual HD Image", "Bochs"),
    (-512, b"koly\0\0\0\x04", "DMG"),
];
const COMPRESSED_FILES: &[Signature] = &[
    (0, b"\x1f\x8b\x08", "gzip"),
    (0, b"\x1f\x9d\x90", "compress"),
    (4, b"1AY&SY", "bzip2"),
    (0, b"\xfd7zXZ\0", "xz"),
    (0, b"\x5d\0\0", "lzma"),
    (0, b"LZIP", "lzip"),
    (0, b"\x89LZO\0", "lzop"),
    (0, b"\x04\x22\x4d\x18", "lz4"),
    (0, b"\x02\x21\x4c\x18", "lz4"),
    (0, b"\x28\xb5\x2f\xfd", "zstd"),
    (0, b"\x50\x2a\x4d\x18", "zstd"),
];
const ARCHIVES: &[Signature] = &[
    (257, b"ustar", "tar"),
    (0, b"PK\x03\x04", "zip"),
    (0, b"7z\xbc\xaf\x27\x1c", "7z"),
    (0, b"Rar!\x1a\x07", "RAR"),
    (0, b"07070", "cpio"),
    (0, b"VMA\0", "VMA"),
    (0, b"MSWIM\0", "WIM"),
    (0, b"EVF\x09\x0d\x0a\xff\0", "EWF"),
    (0, b"partclone-image", "Partclone"),
    (0, b"\x3a\xff\x26\xed", "sparse Android"),
    (0, b"rbd diff v", "Ceph diff"),
    (0, b"rbd image v", "Ceph export"),
];
const REMEDIES: [(&[Signature], &str); 4] = [
    (DISK_IMAGES, "convert it with `qemu-img convert -f FORMAT -O raw`"),
    (COMPRESSED_FILES, "decompress it"),
    (ARCHIVES, "extract it"),
    (&[(0, b"TVSTREAM", "backup stream")], "use `tervol snapshot import`"),
];

/// Fails if `file` has the signature of another format.
pub fn check_raw_format(file: &File, size_bytes: u64) -> Result<()> {
    check_signatures(size_bytes, |offset, length| {
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).ok().map(|()| bytes)
    })
}

/// Like `check_raw_format`. `read_bytes` gets an offset and a length, and returns `None` if it lacks those bytes.
pub fn check_signatures(size_bytes: u64, read_bytes: impl Fn(u64, usize) -> Option<Vec<u8>>) -> Result<()> {
    for (signatures, remedy) in REMEDIES {
        for &(offset, expected, format) in signatures {
            let (origin, location) = if offset < 0 { (size_bytes, "footer") } else { (0, "header") };
            let Some(offset) = origin.checked_add_signed(offset) else { continue };
            if read_bytes(offset, expected.len()).is_some_and(|bytes| bytes == expected) {
                bail!("it has a {format} {location}: {remedy}, or pass --raw");
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_bytes(bytes: &[u8]) -> Result<()> {
        let file = tempfile::tempfile()?;
        file.write_all_at(bytes, 0)?;
        check_raw_format(&file, bytes.len() as u64)
    }

    #[test]
    fn refuse_other_formats() {
        let fixed_vhd = [&[0; 4096][..], b"conectix", &[0; 504]].concat();
        let cases: [(&[u8], _); 4] = [
            (b"BZh91AY&SY", "bzip2 header"),
            (b"\x04\x22\x4d\x18\x64", "lz4 header"),
            (b"PK\x03\x04\x14", "zip header"),
            (&fixed_vhd, "VHD footer"),
        ];
        for (bytes, expected) in cases {
            assert!(check_bytes(bytes).unwrap_err().to_string().contains(expected), "expected={expected}");
        }
        check_bytes(&[0; 4096]).unwrap();
        check_bytes(b"\xeb\x63").unwrap();
    }
}
