//! Compares the integer tags of all encoded types with `encoding_tags.txt`. Swapping the tags of two fields of one type
//! passes every round trip, but changes the meaning of stored data.

use std::collections::BTreeSet;
use std::fs;

use syn::{Attribute, Fields, Item, Meta};

const GOLDEN_PATH: &str = "tests/encoding_tags.txt";

/// Accepts `#[n(3)]` and `#[cbor(n(3), ..)]`.
fn find_tag(attributes: &[Attribute]) -> Option<u32> {
    attributes.iter().find_map(|attribute| {
        let Meta::List(list) = &attribute.meta else { return None };
        let arguments = list.tokens.to_string().replace(' ', "");
        match list.path.get_ident()?.to_string().as_str() {
            "n" => arguments.parse().ok(),
            "cbor" => arguments.strip_prefix("n(")?.split_once(')')?.0.parse().ok(),
            _ => None,
        }
    })
}

fn describe_fields(fields: &Fields) -> String {
    let describe_field = |(field, member): (&syn::Field, _)| match member {
        syn::Member::Named(name) => Some(format!(" {name}={}", find_tag(&field.attrs)?)),
        syn::Member::Unnamed(position) => Some(format!(" {}={}", position.index, find_tag(&field.attrs)?)),
    };
    fields.iter().zip(fields.members()).filter_map(describe_field).collect()
}

fn describe_item(item: &Item) -> Vec<String> {
    match item {
        Item::Struct(item) => {
            let fields = describe_fields(&item.fields);
            Vec::from_iter((!fields.is_empty()).then(|| format!("{}{fields}", item.ident)))
        }
        Item::Enum(item) => Vec::from_iter(item.variants.iter().filter_map(|variant| {
            let tag = find_tag(&variant.attrs)?;
            Some(format!("{}::{}={tag}{}", item.ident, variant.ident, describe_fields(&variant.fields)))
        })),
        _ => Vec::new(),
    }
}

#[test]
fn keep_recorded_tags() {
    let mut lines = BTreeSet::new();
    for path in glob::glob("../../crates/*/src/**/*.rs").unwrap() {
        let file = syn::parse_file(&fs::read_to_string(path.unwrap()).unwrap()).unwrap();
        lines.extend(file.items.iter().flat_map(describe_item));
    }
    if std::env::var_os("TERVOL_UPDATE_GOLDEN").is_some() {
        fs::write(GOLDEN_PATH, Vec::from_iter(lines.clone()).join("\n") + "\n").unwrap();
    }
    let expected = BTreeSet::from_iter(fs::read_to_string(GOLDEN_PATH).unwrap().lines().map(str::to_owned));
    assert!(
        lines == expected,
        "removed={:#?} added={:#?}\nIf no released tag changes its meaning, rerun with TERVOL_UPDATE_GOLDEN=1",
        Vec::from_iter(expected.difference(&lines)),
        Vec::from_iter(lines.difference(&expected)),
    );
}
