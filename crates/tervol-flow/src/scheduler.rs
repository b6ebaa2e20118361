//! Strict priority between classes, and deficit round-robin between the keys of a class.
//!
//! A key is sparse while it has no backlog and uses less than its quantum per round. Sparse keys are served first, so
//! their delay does not depend on the length of a round. Any other item is charged after it is served, and its key then
//! waits for the others.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// In order of falling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    Control,
    Guest,
    /// A learner's log lane, and writeback.
    Log,
    /// Base lanes, proofs and the scrub.
    Bulk,
}

const CLASS_COUNT: usize = Class::Bulk as usize + 1;

/// Items of one class and key leave in the order of their arrival. The caller bounds the queued cost.
pub struct Scheduler<Key, Item> {
    quantum: i64,
    classes: [ClassQueue<Key, Item>; CLASS_COUNT],
    item_count: usize,
    queued_cost: u64,
}

struct ClassQueue<Key, Item> {
    flows: FxHashMap<Key, Flow<Item>>,
    /// Each key of `flows`, in the order of their turns.
    keys: VecDeque<Key>,
    /// Those that became active with an item within their deficit.
    sparse_keys: VecDeque<Key>,
}

struct Flow<Item> {
    deficit: i64,
    items: VecDeque<QueuedItem<Item>>,
}

struct QueuedItem<Item> {
    cost: u64,
    item: Item,
}

impl<Key: Copy + Eq + Hash, Item> Scheduler<Key, Item> {
    /// A key is served up to `quantum` units of cost per round.
    pub fn new(quantum: u32) -> Self {
        assert!(quantum > 0, "quantum=0 would serve no key");
        let create_queue =
            |_| ClassQueue { flows: FxHashMap::default(), keys: VecDeque::new(), sparse_keys: VecDeque::new() };
        Self { quantum: quantum.into(), classes: std::array::from_fn(create_queue), item_count: 0, queued_cost: 0 }
    }

    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    pub fn get_queued_cost(&self) -> u64 {
        self.queued_cost
    }

    pub fn push(&mut self, class: Class, key: Key, cost: u64, item: Item) {
        let queue = &mut self.classes[class as usize];
        let flow = match queue.flows.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                queue.keys.push_back(key);
                entry.insert(Flow { deficit: self.quantum, items: VecDeque::new() })
            }
        };
        if flow.items.is_empty() && cost as i64 <= flow.deficit {
            queue.sparse_keys.push_back(key);
        }
        flow.items.push_back(QueuedItem { cost, item });
        self.item_count += 1;
        self.queued_cost += cost;
    }

    pub fn pop(&mut self) -> Option<Item> {
        let quantum = self.quantum;
        self.pop_with(|queue| queue.pop_sparse().or_else(|| queue.pop_in_turn(quantum)))
    }

    /// Serves only sparse keys, so at most one quantum per key between two calls of [`Self::pop`].
    pub fn pop_sparse(&mut self) -> Option<Item> {
        self.pop_with(ClassQueue::pop_sparse)
    }

    fn pop_with(
        &mut self,
        pop_item: impl FnMut(&mut ClassQueue<Key, Item>) -> Option<QueuedItem<Item>>,
    ) -> Option<Item> {
        if self.is_empty() {
            return None;
        }
        let queued = self.classes.iter_mut().find_map(pop_item)?;
        self.item_count -= 1;
        self.queued_cost -= queued.cost;
        Some(queued.item)
    }

    /// Visits each key's items in order.
    pub fn retain(&mut self, mut predicate: impl FnMut(&Key, &Item) -> bool) {
        for (key, flow) in self.classes.iter_mut().flat_map(|queue| &mut queue.flows) {
            flow.items.retain(|queued| {
                let is_retained = predicate(key, &queued.item);
                if !is_retained {
                    self.item_count -= 1;
                    self.queued_cost -= queued.cost;
                }
                is_retained
            });
        }
    }
}

impl<Key: Copy + Eq + Hash, Item> ClassQueue<Key, Item> {
    fn pop_sparse(&mut self) -> Option<QueuedItem<Item>> {
        loop {
            let key = self.sparse_keys.pop_front()?;
            let flow = self.flows.get_mut(&key).expect("flows are removed only while no key is sparse");
            let Some(queued) = flow.items.pop_front_if(|queued| queued.cost as i64 <= flow.deficit) else { continue };
            flow.deficit -= queued.cost as i64;
            if !flow.items.is_empty() {
                self.sparse_keys.push_back(key);
            }
            return Some(queued);
        }
    }

    fn pop_in_turn(&mut self, quantum: i64) -> Option<QueuedItem<Item>> {
        loop {
            let key = *self.keys.front()?;
            let flow = self.flows.get_mut(&key).expect("every listed key has a flow");
            if flow.deficit <= 0 {
                flow.deficit += quantum;
                self.keys.rotate_left(1);
            } else if let Some(queued) = flow.items.pop_front() {
                flow.deficit -= queued.cost as i64;
                return Some(queued);
            } else {
                self.keys.pop_front();
                self.flows.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn serve_classes_by_priority_and_a_new_key_first() {
        let mut scheduler = Scheduler::new(10);
        scheduler.push(Class::Bulk, 0, 1, "bulk");
        for key in [1, 2, 1, 2] {
            scheduler.push(Class::Guest, key, 100, "heavy");
        }
        assert_eq!([scheduler.pop(), scheduler.pop()], [Some("heavy"); 2]);
        scheduler.push(Class::Guest, 3, 1, "light");
        scheduler.push(Class::Control, 4, 1, "control");
        scheduler.retain(|key, _| *key != 2);
        assert_eq!(scheduler.get_queued_cost(), 103);
        let items: Vec<_> = std::iter::from_fn(|| scheduler.pop()).collect();
        assert_eq!(items, ["control", "light", "heavy", "bulk"]);
    }

    #[test]
    fn serve_a_light_key_first_throughout_rounds_of_large_items() {
        const LIGHT_KEY: u64 = 10;
        let mut scheduler = Scheduler::new(20);
        (0..100).for_each(|index| scheduler.push(Class::Guest, index % LIGHT_KEY, 1000, "heavy"));
        for _ in 0..100 {
            scheduler.push(Class::Guest, LIGHT_KEY, 1, "light");
            let items = [scheduler.pop_sparse(), scheduler.pop_sparse(), scheduler.pop()];
            assert_eq!(items, [Some("light"), None, Some("heavy")]);
        }
    }

    #[test]
    fn give_backlogged_keys_equal_cost_in_order() {
        const MAX_COSTS: [u64; 4] = [1, 30, 300, 1000];
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let quantum = random.random_range(1..500);
            let mut scheduler = Scheduler::new(quantum);
            let mut pushed_counts = [0; 4];
            let mut popped_counts = [0; 4];
            let mut served_costs = [0; 4];
            // Key 0 never has more than one item queued.
            let mut due_keys = vec![0, 1, 1, 2, 2, 2, 3, 3];
            for _ in 0..20_000 {
                for key in due_keys.drain(..) {
                    let cost = random.random_range(1..=MAX_COSTS[key]);
                    scheduler.push(Class::Guest, key, cost, (key, pushed_counts[key], cost));
                    pushed_counts[key] += 1;
                }
                let (key, index, cost) = scheduler.pop().unwrap();
                assert_eq!(index, popped_counts[key], "seed={seed}");
                popped_counts[key] += 1;
                served_costs[key] += cost;
                due_keys.push(key);
            }
            let spread = served_costs.iter().max().unwrap() - served_costs.iter().min().unwrap();
            assert!(spread <= 1000 + 2 * u64::from(quantum), "seed={seed} served_costs={served_costs:?}");
        }
    }
}
