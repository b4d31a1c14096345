//! Addresses as users write them, and their translation where they cannot be dialled directly.

use std::net::SocketAddr;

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

/// Returns `text` without surrounding white space, if it is `HOST:PORT` with a port above 0.
pub fn parse_address(text: &str) -> Result<String, String> {
    let address = text.trim();
    let is_name = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
    };
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port > 0)
            && (is_name(host) || address.parse::<SocketAddr>().is_ok())
    });
    if !is_valid {
        return Err(format!("expected HOST:PORT: address={text:?}"));
    }
    Ok(address.into())
}

fn parse_entry(text: &str) -> Result<(String, String), String> {
    let (advertised, actual) = text.split_once('=').ok_or("expected ADVERTISED=ACTUAL")?;
    Ok((parse_address(advertised)?, parse_address(actual)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trim_or_refuse_addresses() {
        for address in ["a.example.com:7400", "127.0.0.1:1", "[::1]:7400", "store_1:80"] {
            assert_eq!(parse_address(&format!(" {address}\r\n")).unwrap(), address);
        }
        for text in ["", " ", "a", ":1", "a:", "a:0", "a:1 b:1", "a:1;b:1", "http://a:1", "::1:1"] {
            assert!(parse_address(text).is_err(), "{text:?}");
        }
        assert_eq!(parse_entry(" a:1 = b:2").unwrap(), ("a:1".into(), "b:2".into()));
        assert!(parse_entry("a:1=").is_err());
    }
}
