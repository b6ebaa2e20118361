//! The files behind a faulty disk, with every version of each page that no flush has made durable.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use rand::Rng;
use rustix::fs::{FallocateFlags, SeekFrom};
use rustix::io::Errno;

use crate::sector::SECTOR_SIZE;

pub(super) const PAGE_BYTES: u64 = 4096;

pub(super) struct DiskFile {
    /// Empty once the file is unlinked.
    pub name: String,
    pub file: File,
    /// By page index: the durable content, then each later content except the current one.
    old_versions: BTreeMap<u64, Vec<Vec<u8>>>,
}

impl DiskFile {
    pub fn read_range(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut data = vec![0; length.min(self.file.metadata()?.len().saturating_sub(offset)) as usize];
        self.file.read_exact_at(&mut data, offset).map(|()| data)
    }

    /// Call before `range` changes without being durable.
    pub fn save_versions(&mut self, range: Range<u64>) -> io::Result<()> {
        for page_index in get_pages(range) {
            let page = self.read_page(page_index)?;
            self.old_versions.entry(page_index).or_default().push(page);
        }
        Ok(())
    }

    pub fn mark_durable(&mut self, range: Range<u64>) {
        self.old_versions.extract_if(get_pages(range), |_, _| true).for_each(drop);
    }

    pub fn punch_hole(&mut self, range: Range<u64>) -> io::Result<()> {
        self.save_versions(range.start..range.end.min(self.file.metadata()?.len()))?;
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start)?)
    }

    fn read_page(&self, page_index: u64) -> io::Result<Vec<u8>> {
        let mut page = self.read_range(page_index * PAGE_BYTES, PAGE_BYTES)?;
        page.resize(PAGE_BYTES as usize, 0);
        Ok(page)
    }

    /// Gives each unflushed page, or each sector of every other one, a random version. Returns the changed pages'
    /// count.
    fn scramble_pages(&mut self, random: &mut impl Rng) -> io::Result<u64> {
        let mut changed_count = 0;
        for (page_index, mut versions) in std::mem::take(&mut self.old_versions) {
            versions.push(self.read_page(page_index)?);
            let unit_size = if random.random() { SECTOR_SIZE } else { PAGE_BYTES as usize };
            let mut page = Vec::new();
            for start in (0..PAGE_BYTES as usize).step_by(unit_size) {
                page.extend(&versions[random.random_range(0..versions.len())][start..start + unit_size]);
            }
            if Some(&page) != versions.last() {
                self.file.write_all_at(&page, page_index * PAGE_BYTES)?;
                changed_count += 1;
            }
        }
        Ok(changed_count)
    }
}

fn get_pages(range: Range<u64>) -> Range<u64> {
    let first_page = range.start / PAGE_BYTES;
    first_page..range.end.div_ceil(PAGE_BYTES).max(first_page)
}

/// A flat directory. Nothing in it is flushed for real, because only `lose_unflushed_writes` ends its durability.
pub(super) struct DiskState {
    pub directory: PathBuf,
    /// `None` is the capacity of the underlying file system.
    pub capacity_bytes: Option<u64>,
    /// Files that were created since the directory was last flushed.
    pub unflushed_names: BTreeSet<String>,
    /// By inode number.
    files: BTreeMap<u64, DiskFile>,
    last_inode: u64,
}

impl DiskState {
    pub fn new(directory: PathBuf) -> Self {
        let (unflushed_names, files) = Default::default();
        Self { directory, capacity_bytes: None, unflushed_names, files, last_inode: fuser::INodeNo::ROOT.0 }
    }

    /// Returns the inode number of `name`.
    pub fn open_file(&mut self, name: &str, should_create: bool) -> io::Result<u64> {
        if let Some((inode, _)) = self.files.iter().find(|(_, file)| file.name == name) {
            return Ok(*inode);
        }
        let file = File::options().read(true).write(true).create(should_create).open(self.directory.join(name))?;
        self.unflushed_names.extend(should_create.then(|| name.to_owned()));
        self.last_inode += 1;
        self.files.insert(self.last_inode, DiskFile { name: name.to_owned(), file, old_versions: BTreeMap::new() });
        Ok(self.last_inode)
    }

    pub fn get_file(&mut self, inode: u64) -> io::Result<&mut DiskFile> {
        self.files.get_mut(&inode).ok_or(Errno::NOENT.into())
    }

    /// Frees the file if it is unlinked. The kernel no longer refers to `inode`.
    pub fn forget_inode(&mut self, inode: u64) {
        self.files.retain(|other, file| *other != inode || !file.name.is_empty());
    }

    /// The file stays usable while it is open, as a server's backlog requires. It no longer counts as used space.
    pub fn remove_file(&mut self, name: &str) -> io::Result<()> {
        self.files.values_mut().filter(|file| file.name == name).for_each(|file| file.name.clear());
        self.unflushed_names.remove(name);
        fs::remove_file(self.directory.join(name))
    }

    /// Atomic, and durable at once.
    pub fn rename_file(&mut self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.directory.join(name), self.directory.join(new_name))?;
        self.files.retain(|_, file| file.name != new_name);
        self.files.values_mut().filter(|file| file.name == name).for_each(|file| file.name = new_name.to_owned());
        self.unflushed_names.retain(|other| other != name && other != new_name);
        Ok(())
    }

    /// Forgets the open files, after the directory was replaced.
    pub fn close_files(&mut self) {
        self.files.clear();
        self.unflushed_names.clear();
    }

    pub fn list_names(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub fn count_used_bytes(&self) -> io::Result<u64> {
        fs::read_dir(&self.directory)?.map(|entry| Ok(entry?.metadata()?.blocks() * 512)).sum()
    }

    /// Fails with ENOSPC if writing `range` would allocate beyond the capacity. Overwrites need no space.
    pub fn check_space(&mut self, inode: u64, range: Range<u64>) -> io::Result<()> {
        let Some(capacity_bytes) = self.capacity_bytes else { return Ok(()) };
        let hole_offset = rustix::fs::seek(&self.get_file(inode)?.file, SeekFrom::Hole(range.start));
        let new_bytes = range.end.saturating_sub(hole_offset.unwrap_or(range.start));
        if new_bytes > 0 && self.count_used_bytes()? + new_bytes > capacity_bytes {
            return Err(Errno::NOSPC.into());
        }
        Ok(())
    }

    /// Returns, by file name, the number of pages that were lost or torn.
    pub fn lose_unflushed_writes(&mut self, random: &mut impl Rng) -> io::Result<BTreeMap<String, u64>> {
        let mut page_counts = BTreeMap::new();
        self.files.retain(|_, file| !file.name.is_empty());
        for file in self.files.values_mut() {
            page_counts.insert(file.name.clone(), file.scramble_pages(random)?);
        }
        for name in std::mem::take(&mut self.unflushed_names) {
            if random.random() {
                self.remove_file(&name)?;
            }
        }
        Ok(page_counts)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn keep_durable_pages_and_tear_the_others() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let mut state = DiskState::new(directory.path().into());
        let inode = state.open_file("data", true)?;
        state.unflushed_names.clear();
        let file = state.get_file(inode)?;
        let length = 64 * PAGE_BYTES;
        for version in 1..=2 {
            file.save_versions(0..length)?;
            file.file.write_all_at(&vec![version; length as usize], 0)?;
        }
        file.mark_durable(0..length / 2);
        assert!(state.lose_unflushed_writes(&mut SmallRng::seed_from_u64(1))?["data"] > 0);

        let data = state.get_file(inode)?.read_range(0, length)?;
        let (durable, unflushed) = data.split_at(data.len() / 2);
        let is_uniform = |bytes: &[u8]| bytes.iter().all(|byte| *byte == bytes[0]);
        assert!(durable.iter().all(|byte| *byte == 2));
        assert_eq!(BTreeSet::from_iter(unflushed.iter().copied()), [0, 1, 2].into());
        assert!(
            unflushed.chunks(SECTOR_SIZE).all(is_uniform) && !unflushed.chunks(PAGE_BYTES as usize).all(is_uniform)
        );
        Ok(())
    }
}
