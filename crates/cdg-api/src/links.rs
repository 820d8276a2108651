//! The viewer to which links lead.

use cdg_client::sync::ServerConfig;
use cdg_server::{NodeAddress, Service};

/// Returns the URL at which `cdg web` listens by default.
pub fn format_local_viewer_url() -> String {
    format!("http://{}", cdg_web::DEFAULT_ADDRESS)
}

/// Returns the URL of the viewer on the first server. That of an HTTP ingress is not known.
pub fn find_cluster_viewer_url(config: &ServerConfig) -> Option<String> {
    let address: NodeAddress = config
        .servers
        .iter()
        .find_map(|server| server.parse().ok())?;
    let has_authority =
        config.ca_file.is_some() || cdg_wire::split_token(&config.token).1.is_some();
    let scheme = match !config.is_plaintext && (has_authority || !address.is_loopback()) {
        true => "https",
        false => "http",
    };
    Some(format!(
        "{scheme}://{}",
        address.format_service(Service::Http)
    ))
}
