//! Divides the memory of a server among the stores of its shards, by their demand.

use std::cell::Cell;

#[derive(Clone, Copy, Debug)]
pub(crate) enum MemoryKind {
    /// The used part of the WAL, which bounds the dirty blocks.
    WalBytes,
    CacheBytes,
    MapBytes,
    ChangeCount,
    DeltaCost,
}

/// By [`MemoryKind`].
type Amounts = [usize; 5];

fn build_amounts(get_amount: impl Fn(MemoryKind) -> usize) -> Amounts {
    use MemoryKind::*;
    [WalBytes, CacheBytes, MapBytes, ChangeCount, DeltaCost].map(get_amount)
}

/// Of one store or of several.
#[derive(Clone, Copy, Default)]
pub(crate) struct MemoryLoad {
    store_count: usize,
    /// The limits of the whole server. For the WAL it is the size of the largest one.
    totals: Amounts,
    usage: Amounts,
}

impl MemoryLoad {
    pub fn add_load(self, other: Self) -> Self {
        Self {
            store_count: self.store_count + other.store_count,
            totals: std::array::from_fn(|kind| self.totals[kind].max(other.totals[kind])),
            usage: std::array::from_fn(|kind| self.usage[kind] + other.usage[kind]),
        }
    }
}

#[derive(Default)]
pub(crate) struct MemoryBudget {
    own_load: Cell<MemoryLoad>,
    other_load: Cell<MemoryLoad>,
}

impl MemoryBudget {
    /// `get_total` returns the limit of the whole server.
    pub fn new(get_total: impl Fn(MemoryKind) -> usize) -> Self {
        let totals = build_amounts(get_total);
        Self { own_load: MemoryLoad { store_count: 1, totals, usage: Amounts::default() }.into(), ..Self::default() }
    }

    pub fn get_load(&self) -> MemoryLoad {
        self.own_load.get()
    }

    pub fn set_usage(&self, get_usage: impl Fn(MemoryKind) -> usize) {
        let usage = build_amounts(get_usage);
        self.own_load.update(|load| MemoryLoad { usage, ..load });
    }

    pub fn set_other_load(&self, load: MemoryLoad) {
        self.other_load.set(load);
    }

    pub fn is_over_limit(&self, kind: MemoryKind) -> bool {
        self.own_load.get().usage[kind as usize] > self.get_limit(kind)
    }

    /// A store may use what the others leave, and always an equal share. Taking that share lowers the others' limits.
    pub fn get_limit(&self, kind: MemoryKind) -> usize {
        let other_load = self.other_load.get();
        let kind = kind as usize;
        let total = self.own_load.get().totals[kind].max(other_load.totals[kind]);
        total.saturating_sub(other_load.usage[kind]).max(total / (1 + other_load.store_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lend_unused_memory_and_take_it_back() {
        let budgets = [(); 2].map(|()| MemoryBudget::new(|_| 100));
        let compute_usage = |demands: [usize; 2]| {
            for store in [0, 1, 0] {
                budgets[store].set_other_load(budgets[1 - store].get_load());
                budgets[store].set_usage(|kind| demands[store].min(budgets[store].get_limit(kind)));
            }
            budgets.each_ref().map(|budget| budget.get_load().usage[MemoryKind::CacheBytes as usize])
        };
        assert_eq!(
            [[500, 0], [500, 20], [500, 500], [0, 500]].map(compute_usage),
            [[100, 0], [80, 20], [50, 50], [0, 100]]
        );
    }
}
