//! What follows from the tree of all commands: shell completions, and the rules that every command must meet.

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::Arguments;
use crate::output::print_verbatim;

pub fn print_completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "tervol", &mut script);
    print_verbatim(&String::from_utf8(script)?)
}

#[cfg(test)]
mod tests {
    use clap::{Command, ValueEnum};

    use super::*;

    /// The last word of each command that changes something or runs a process. Any other command reads.
    const ACTION_NAMES: &str = "accept admit discard discard-replicas finish restart resume \
        init prune start protect purge restore undo-rollback unprotect \
        activate add attach clone completions finalize cordon create create-authority delete \
        clone-group create-group delete-group rollback-group map mapper unmap \
        demo detach down drain export gateway grant handoff import issue maintenance multi-writer rebalance recover \
        adopt-files flatten priority remove renew reserve-generation resize resolve revoke rollback rotate set set-primary start-node trust up web";

    fn list_leaves(path: &str, command: &Command) -> Vec<(String, Command)> {
        let path = format!("{path} {}", command.get_name());
        if !command.has_subcommands() {
            return vec![(path, command.clone())];
        }
        command.get_subcommands().flat_map(|subcommand| list_leaves(&path, subcommand)).collect()
    }

    #[test]
    fn offer_json_in_every_read_command() {
        let mut leaves = list_leaves("", &Arguments::command());
        leaves.retain(|(_, command)| ACTION_NAMES.split(' ').all(|name| name != command.get_name()));
        assert!(leaves.iter().any(|(path, _)| path == " tervol volume show"));
        leaves.retain(|(_, command)| command.get_arguments().all(|argument| argument.get_long() != Some("json")));
        let paths: Vec<_> = leaves.into_iter().map(|(path, _)| path).collect();
        assert!(
            paths.is_empty(),
            "{paths:?} need a flattened `Format`, or an entry in ACTION_NAMES if they do not read"
        );
    }

    #[test]
    fn describe_and_complete_every_command() {
        Arguments::command().debug_assert();
        for shell in Shell::value_variants() {
            let mut script = Vec::new();
            clap_complete::generate(*shell, &mut Arguments::command(), "tervol", &mut script);
            let script = String::from_utf8(script).unwrap();
            for (path, command) in list_leaves("", &Arguments::command()) {
                assert!(command.get_about().is_some(), "{path} has no description");
                assert!(script.contains(command.get_name()), "shell={shell} does not complete {path}");
            }
        }
    }
}
