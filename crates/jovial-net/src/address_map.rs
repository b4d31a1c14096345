//! Translation of advertised addresses, for networks where they cannot be dialled directly.

/// The addresses to dial in place of advertised ones, such as the local ends of SSH tunnels.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct AddressMap {
    /// Dial ACTUAL to reach the store node that advertises ADVERTISED (repeatable)
    #[arg(
        long = "address-map",
        env = "JOVIAL_ADDRESS_MAP",
        value_name = "ADVERTISED=ACTUAL",
        value_delimiter = ',',
        value_parser = parse_entry,
        global = true
    )]
    pub entries: Vec<(String, String)>,
}

impl AddressMap {
    /// Returns the address to dial for `advertised`, which is itself if there is no entry.
    pub fn translate<'a>(&'a self, advertised: &'a str) -> &'a str {
        let entry = self.entries.iter().find(|(key, _)| key == advertised);
        entry.map_or(advertised, |(_, actual)| actual)
    }
}

fn parse_entry(text: &str) -> Result<(String, String), &'static str> {
    let (advertised, actual) = text.split_once('=').ok_or("expected ADVERTISED=ACTUAL")?;
    Ok((advertised.into(), actual.into()))
}
