//! Collects one part from each shard.

pub(super) struct Gather<Part> {
    parts: Vec<Option<Part>>,
}

impl<Part> Gather<Part> {
    pub fn new(shard_count: usize) -> Self {
        Self { parts: (0..shard_count).map(|_| None).collect() }
    }

    pub fn clear_parts(&mut self) {
        self.parts.fill_with(|| None);
    }

    /// Replaces an earlier part of `shard`. Once every shard has one, takes them and merges them in the order of the shards.
    pub fn add_part(&mut self, shard: usize, part: Part, merge_parts: fn(Part, Part) -> Part) -> Option<Part> {
        self.parts[shard] = Some(part);
        if self.parts.iter().any(Option::is_none) {
            return None;
        }
        self.parts.iter_mut().filter_map(Option::take).reduce(merge_parts)
    }
}
