//! Arguments that several commands share.

use cdg_api::blame::BlameOptions;
use cdg_api::links::{find_cluster_viewer_url, format_local_viewer_url};
use cdg_client::sync::ServerConfig;

#[derive(clap::Args)]
pub struct LinkArguments {
    /// Base URL of the viewer in printed links [default: that of `cdg web` in a thread, and otherwise the cluster's]
    #[arg(long, env = "CDG_WEB_URL", value_name = "URL")]
    web_url: Option<String>,
}

impl LinkArguments {
    /// `config` is that of the cluster, if the links must lead there.
    pub fn get_web_url(&self, config: Option<&ServerConfig>) -> String {
        (self.web_url.clone())
            .or_else(|| find_cluster_viewer_url(config?))
            .unwrap_or_else(format_local_viewer_url)
    }
}

#[derive(clap::Args)]
pub struct TraceArguments {
    /// The project whose threads wrote the committed text [default: that of the thread, of `cdg enable`, or the name of the remote]
    #[arg(long, env = "CDG_PROJECT")]
    project: Option<String>,
    #[command(flatten)]
    pub links: LinkArguments,
}

impl TraceArguments {
    pub fn create_options<'a>(
        &'a self,
        web_url: &'a str,
        revision: Option<&'a str>,
    ) -> BlameOptions<'a> {
        BlameOptions {
            revision,
            project: self.project.as_deref(),
            web_url,
            has_spans: false,
            warn: &super::output::print_warning,
        }
    }
}
