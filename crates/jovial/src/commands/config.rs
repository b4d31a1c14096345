//! `jovial config`.

use anyhow::Result;
use clap::Subcommand;
use jovial_client::{Client, Setting};
use serde::Serialize;

use crate::options::GlobalOptions;
use crate::runtime;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// List every setting, with its value and its default
    List,
    /// Print the value of a setting
    Get { key: String },
    /// Change a setting on every node. It overrides a node's option of the same name
    Set {
        key: String,
        #[arg(allow_hyphen_values = true)]
        value: String,
    },
    /// Restore the default of a setting
    Unset { key: String },
}

#[derive(Serialize)]
struct SettingLine<'a> {
    key: &'static str,
    /// `None` while the default applies.
    value: Option<&'a str>,
    default: &'static str,
    description: &'static str,
}

impl<'a> SettingLine<'a> {
    fn new(setting: Setting, value: Option<&'a str>) -> Self {
        let (default, description) = (setting.describe_default(), setting.describe_effect());
        Self { key: setting.key(), value, default, description }
    }

    fn format_value(&self) -> String {
        self.value.map_or_else(|| format!("default ({})", self.default), Into::into)
    }
}

impl Command {
    pub fn run(self, options: &GlobalOptions) -> Result<()> {
        runtime::block_on(async {
            let (client, output) =
                (Client::connect(options.client_config()?).await?, options.output());
            let reader = output.for_read_only_command();
            let (key, value) = match self {
                Self::List => {
                    let settings = client.get_settings().await?;
                    let lines =
                        Setting::ALL.map(|it| SettingLine::new(it, settings.get_value(it.key())));
                    let build_row = |it: &SettingLine| {
                        [it.key.into(), it.format_value(), it.description.into()]
                    };
                    return Ok(reader.print_table(
                        &lines,
                        ["KEY", "VALUE", "MEANING"],
                        build_row,
                    )?);
                }
                Self::Get { key } => {
                    let (setting, settings) =
                        (Setting::parse_key(&key)?, client.get_settings().await?);
                    let line = SettingLine::new(setting, settings.get_value(&key));
                    return Ok(reader.print(&line, line.format_value())?);
                }
                Self::Set { key, value } => (key, Some(value)),
                Self::Unset { key } => (key, None),
            };
            let line = SettingLine::new(Setting::parse_key(&key)?, value.as_deref());
            client.change_setting(&key, line.value).await?;
            Ok(output.print(&line, format_args!("{key} = {}", line.format_value()))?)
        })
    }
}
