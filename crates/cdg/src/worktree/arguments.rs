//! Arguments that several commands share.

#[derive(clap::Args)]
pub struct LinkArguments {
    /// Base URL of the viewer in printed links
    #[arg(long, env = "CDG_WEB_URL", value_name = "URL")]
    #[arg(default_value_t = format!("http://{}", cdg_web::DEFAULT_ADDRESS))]
    pub web_url: String,
}
