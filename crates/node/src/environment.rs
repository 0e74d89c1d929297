//! Notices a variable that was meant for a node, and names none of its settings.

use anyhow::bail;
use clap::{Args, Command};

use crate::NodeArgs;

const PREFIX: &str = "UNZONED_";

/// Fails for a name that is a slip away from a setting's. Returns the other strange ones: they may be another command's,
/// or what Kubernetes sets for a service of this name.
pub fn check(names: impl IntoIterator<Item = String>) -> anyhow::Result<Vec<String>> {
    let command = NodeArgs::augment_args(Command::new("node"));
    let settings = Vec::from_iter(command.get_arguments().filter_map(|flag| flag.get_env()?.to_str()));
    let is_strange = |name: &String| name.to_uppercase().starts_with(PREFIX) && !settings.contains(&&**name);
    let strange = Vec::from_iter(names.into_iter().filter(is_strange));
    for name in &strange {
        let slips = if name.len() < PREFIX.len() + 8 { 1 } else { 2 };
        let distances = settings.iter().map(|it| (strsim::damerau_levenshtein(it, &name.to_uppercase()), it));
        if let Some((_, meant)) = distances.min().filter(|&(distance, _)| distance <= slips) {
            bail!("the environment has {name}, which is no setting: rename it to {meant}, or unset it");
        }
    }
    Ok(strange)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_variable_is_refused_and_a_strange_one_is_named() {
        for mistyped in ["UNZONED_TOKEN_AUDEINCE", "UNZONED_TOKEN_AUDIENCES", "unzoned_token_audience"] {
            let refusal = check([mistyped.into()]).unwrap_err().to_string();
            assert!(refusal.contains("rename it to UNZONED_TOKEN_AUDIENCE,"), "{refusal}");
        }
        let others = ["UNZONED_PORT", "UNZONED_HOME", "UNZONED_CLUSTER", "UNZONED_TOKEN", "UNZONED_CA_FILE"];
        let names = ["PATH", "UNZONED_LOG", "UNZONED_CONFIG"].iter().chain(&others).map(|&it| it.into());
        assert_eq!(check(names).unwrap(), others);
    }
}
