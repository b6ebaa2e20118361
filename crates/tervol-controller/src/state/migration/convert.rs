//! Macros that convert a legacy type to the current type of the same name. An omitted field or variant fails to compile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// Like `Into`, which the orphan rule forbids between types of two other crates.
pub(in crate::state) trait Convert<Current> {
    fn convert(self) -> Current;
}

macro_rules! convert_newtypes {
    ($($name:ident),* $(,)?) => {$(
        impl Convert<$name> for legacy::$name {
            fn convert(self) -> $name {
                $name(self.0.convert())
            }
        }
    )*};
}

/// `Name { kept_field } removed { legacy_field } added { current_field: expression };`
///
/// `removed` and `added` are optional. An expression may borrow the kept fields and consume the removed ones.
macro_rules! convert_structs {
    ($(
        $name:ident { $($field:ident),* $(,)? }
        $(removed { $($removed_field:ident),* $(,)? })?
        $(added { $($added_field:ident: $value:expr),* $(,)? })?;
    )*) => {$(
        impl Convert<$name> for legacy::$name {
            #[allow(unused_variables)]
            fn convert(self) -> $name {
                let Self { $($field,)* $($($removed_field,)*)? } = self;
                $name { $($($added_field: $value,)*)? $($field: $field.convert(),)* }
            }
        }
    )*};
}

/// `Name { KeptVariant } renamed { LegacyVariant: CurrentVariant };`
macro_rules! convert_enums {
    ($($name:ident { $($variant:ident $(($value:ident))? $({ $($field:ident),* })?),* $(,)? }
      $(renamed { $($legacy_variant:ident: $current_variant:ident),* })?;)*) => {$(
        impl Convert<$name> for legacy::$name {
            fn convert(self) -> $name {
                match self {$($(Self::$legacy_variant => $name::$current_variant,)*)? $(
                    Self::$variant $(($value))? $({ $($field),* })? => {
                        $name::$variant $(($value.convert()))? $({ $($field: $field.convert()),* })?
                    }
                )*}
            }
        }
    )*};
}

pub(in crate::state) use {convert_enums, convert_newtypes, convert_structs};

macro_rules! convert_unchanged {
    ($($name:ty),*) => {$(
        impl Convert<Self> for $name {
            fn convert(self) -> Self {
                self
            }
        }
    )*};
}

convert_unchanged!(bool, u32, u64, usize, [u8; 32], Range<u64>, String, std::time::Duration);

macro_rules! convert_collections {
    ($($name:ident $(: $bound:ident)?),*) => {$(
        impl<Legacy: Convert<Current>, Current $(: $bound)?> Convert<$name<Current>> for $name<Legacy> {
            fn convert(self) -> $name<Current> {
                self.into_iter().map(Convert::convert).collect()
            }
        }
    )*};
}

convert_collections!(Vec, VecDeque, BTreeSet: Ord);

impl<LegacyKey: Convert<Key>, LegacyValue: Convert<Value>, Key: Ord, Value> Convert<BTreeMap<Key, Value>>
    for BTreeMap<LegacyKey, LegacyValue>
{
    fn convert(self) -> BTreeMap<Key, Value> {
        self.into_iter().map(Convert::convert).collect()
    }
}

impl<LegacyFirst: Convert<First>, LegacySecond: Convert<Second>, First, Second> Convert<(First, Second)>
    for (LegacyFirst, LegacySecond)
{
    fn convert(self) -> (First, Second) {
        (self.0.convert(), self.1.convert())
    }
}

impl<Legacy: Convert<Current>, Current> Convert<Option<Current>> for Option<Legacy> {
    fn convert(self) -> Option<Current> {
        self.map(Convert::convert)
    }
}

impl<Legacy: Convert<Current>, Current> Convert<Box<Current>> for Box<Legacy> {
    fn convert(self) -> Box<Current> {
        Box::new((*self).convert())
    }
}
