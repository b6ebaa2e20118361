//! A hash map of which no operation rehashes more than one partition.
//!
//! One table with the blocks of a checkpoint round stops its thread for milliseconds whenever it grows or drops its tombstones, and
//! all replicas of a volume would do that at the same write.

use rustc_hash::FxHashMap;

use crate::geometry::Address;

/// A prime, so that no stride of the addresses favors a partition.
const PARTITION_COUNT: usize = 61;

pub(super) struct AddressMap<Value> {
    /// Empty, or `PARTITION_COUNT` tables.
    partitions: Vec<FxHashMap<Address, Value>>,
}

impl<Value> Default for AddressMap<Value> {
    fn default() -> Self {
        Self { partitions: Vec::new() }
    }
}

fn get_partition_index(address: Address) -> usize {
    (address % PARTITION_COUNT as u64) as usize
}

impl<Value> AddressMap<Value> {
    pub fn find_value(&self, address: Address) -> Option<&Value> {
        self.partitions.get(get_partition_index(address))?.get(&address)
    }

    /// Returns the previous value.
    pub fn insert_value(&mut self, address: Address, value: Value) -> Option<Value> {
        self.partitions.resize_with(PARTITION_COUNT, FxHashMap::default);
        self.partitions[get_partition_index(address)].insert(address, value)
    }

    pub fn remove_value_if(&mut self, address: Address, should_remove: impl FnOnce(&Value) -> bool) {
        if self.find_value(address).is_some_and(should_remove) {
            self.partitions[get_partition_index(address)].remove(&address);
        }
    }

    /// Frees the tables that are mostly unused. An empty map holds no memory afterwards.
    pub fn shrink_partitions(&mut self) {
        if self.partitions.iter().all(FxHashMap::is_empty) {
            self.partitions = Vec::new();
        }
        self.partitions.iter_mut().for_each(|partition| partition.shrink_to(4 * partition.len()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spread_strided_addresses_and_free_an_empty_map() {
        for stride in [1, 2, 256, 4096] {
            let mut map = AddressMap::default();
            let addresses = (0..6100).map(|index| index * stride);
            assert!(addresses.clone().all(|address| map.insert_value(address, !address).is_none()));
            assert!(map.partitions.iter().all(|partition| partition.len() == 100), "stride={stride}");
            map.remove_value_if(0, |_| false);
            map.shrink_partitions();
            assert!(addresses.clone().all(|address| map.find_value(address) == Some(&!address)));
            addresses.for_each(|address| map.remove_value_if(address, |value| *value == !address));
            map.shrink_partitions();
            assert_eq!((map.partitions.capacity(), map.find_value(0)), (0, None));
        }
    }
}
