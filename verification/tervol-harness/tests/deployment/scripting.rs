//! The forms of names and IDs that scripts depend on.

use anyhow::Result;
use serde_json::Value;

use crate::support::*;

fn assert_exact_integers(value: &Value) {
    match value {
        Value::Number(number) => assert!(number.as_u64().is_some_and(|number| number < 1 << 53), "number={number}"),
        Value::Array(values) => values.iter().for_each(assert_exact_integers),
        Value::Object(fields) => fields.values().for_each(assert_exact_integers),
        _ => {}
    }
}

#[test]
fn accept_both_forms_of_a_snapshot_and_print_exact_integers() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    for (command, expected) in [
        ("snapshot create db@first", "Created db@first"),
        ("snapshot create db second", "Created db@second"),
        ("snapshot uri db@first", "nbd+unix:///db%40first%3A"),
        ("snapshot uri db@first", "?socket="),
        ("volume uri db@first", "nbd+unix:///db%40first%3A"),
        ("volume uri db@first", "?socket="),
        ("volume clone db@first copy-1", "copy-1 (1.0 MiB) from db@first"),
        ("volume clone db first copy-2", "copy-2 (1.0 MiB) from db@first"),
        ("snapshot export db@first full.stream", ""),
        ("snapshot export db second --base db@first changes.stream", ""),
        ("snapshot import restored full.stream", ""),
        ("snapshot import restored changes.stream", ""),
        ("snapshot rollback db@first", "back to first"),
        ("snapshot delete restored@second", "Deleted restored@second"),
    ] {
        let output = run_line(&cluster, command)?;
        assert!(output.contains(expected), "command={command:?} output={output:?}");
    }
    for (command, expected) in [
        ("snapshot delete db", "expected db@SNAPSHOT"),
        ("snapshot delete db@first second", "is unexpected"),
        ("volume clone db@first", "NAME is missing"),
        ("volume clone db first", "an argument is missing"),
        ("volume uri db@missing", "has no snapshot"),
        ("snapshot export db@second other.stream --base restored@first", "is not a snapshot of volume"),
    ] {
        assert_error(run_line(&cluster, command), expected);
    }
    for command in
        ["snapshot list db", "snapshot list restored", "volume list", "server list", "events", "retention list"]
    {
        assert_exact_integers(&serde_json::from_str(&run_line(&cluster, &format!("{command} --json"))?)?);
    }
    cluster.close();
    Ok(())
}
