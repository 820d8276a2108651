//! Clients whose only route is a real HAProxy, tinyproxy or nginx. A test whose program is not
//! installed shows as ignored.

use std::fs;
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, LazyLock};

use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, Endpoint, PortRange, RpcProcess, reserve_ports, run_command,
    run_json_command, spawn_server, wait_until,
};
use libtest_mimic::{Arguments, Trial};
use serde_json::json;

const BINARY: &str = env!("CARGO_BIN_EXE_cdg");
/// Reserved, so that nothing listens on it.
static CLOSED_PORT: LazyLock<PortRange> = LazyLock::new(|| reserve_ports(1).unwrap());
const PROXY_SOURCE_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const THREAD_COUNT: usize = 8;

fn main() {
    let tests: [(&str, &str, fn()); 3] = [
        (
            "haproxy",
            "load_balancer_serves_everything",
            check_load_balancer,
        ),
        (
            "tinyproxy",
            "connect_proxy_serves_everything",
            check_connect_proxy,
        ),
        (
            "nginx",
            "http_ingress_serves_everything_and_sees_no_token",
            check_http_ingress,
        ),
    ];
    let trials = tests.map(|(program, name, check)| {
        let run = move || {
            check();
            Ok(())
        };
        Trial::test(name, run).with_ignored_flag(Command::new(program).arg("-v").output().is_err())
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit();
}

struct ProxyProcess {
    child: Child,
    port: PortRange,
}

impl ProxyProcess {
    /// Runs `arguments` and the path of a file that holds `config`, with `{port}` replaced.
    fn start(cluster: &Cluster, arguments: &[&str], config: &str) -> Self {
        let (port, path) = (
            reserve_ports(1).unwrap(),
            cluster.get_scratch_path("proxy.conf"),
        );
        fs::write(
            &path,
            config.replace("{port}", &port.get_base().to_string()),
        )
        .unwrap();
        let mut command = Command::new(arguments[0]);
        command
            .args(&arguments[1..])
            .arg(&path)
            .current_dir(path.parent().unwrap())
            .stdout(Stdio::null());
        let proxy = Self {
            child: spawn_server(command).unwrap(),
            port,
        };
        wait_until("the proxy listens", DEFAULT_TIMEOUT, || {
            TcpStream::connect(proxy.get_address()).ok()
        })
        .unwrap();
        proxy
    }

    fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.port.get_base())
    }
}

impl Drop for ProxyProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn start_cluster() -> Cluster {
    Cluster::start_with_arguments(BINARY, &["--shards", "8", "--tls"]).unwrap()
}

/// Returns an endpoint that reaches `server`, and none of the advertised addresses.
fn isolate_client(cluster: &Cluster, server: String) -> Endpoint {
    let mut endpoint = cluster.get_endpoint();
    let advertised = std::mem::replace(&mut endpoint.addresses, vec![server]);
    let pairs = Vec::from_iter(
        advertised
            .iter()
            .map(|address| format!("{address}=127.0.0.1:{}", CLOSED_PORT.get_base())),
    );
    endpoint.with_variable("CDG_ADDRESS_MAP", &pairs.join(","))
}

fn create_command(endpoint: &Endpoint, directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    endpoint.apply_to(command.args(arguments.split(' ')).current_dir(directory));
    command
}

fn check_all_operations(endpoint: &Endpoint) {
    let project = format!("project{}", rand::random::<u32>());
    let directory = tempfile::tempdir().unwrap();
    let mut content = vec![0; 1 << 20];
    rand::fill(&mut content[..]);
    for index in 0..THREAD_COUNT {
        let [mut writer, mut reader] = ["writer", "reader"].map(|name| {
            let store = directory.path().join(format!("{name}-{index}"));
            RpcProcess::start(
                BINARY,
                &store,
                &format!("{project}/{index}"),
                Some(endpoint),
            )
            .unwrap()
        });
        let text = hex::encode(&content[..1 + index * 50_000]);
        writer
            .call("append_message", json!({"role": "user", "text": text}))
            .unwrap();
        writer.call("sync", json!({"timeout_ms": 100_000})).unwrap();
        reader.call("sync", json!({"timeout_ms": 100_000})).unwrap();
        assert!(reader.call("list_messages", json!({})).unwrap()["messages"][0]["text"] == text);
    }
    let run_cdg = |subdirectory: &str, arguments: &str| {
        run_command(&mut create_command(
            endpoint,
            &directory.path().join(subdirectory),
            arguments,
        ))
        .unwrap()
    };
    run_cdg("", &format!("clone {project}/0 first"));
    fs::write(directory.path().join("first/image.bin"), &content).unwrap();
    run_cdg("first", "sync");
    run_cdg("", &format!("clone {project}/0 second"));
    assert!(fs::read(directory.path().join("second/image.bin")).unwrap() == content);
    run_cdg("", "token create --user alice --role project=read");
    run_cdg("", "backup backup");
    let listing = run_json_command(&mut create_command(
        endpoint,
        directory.path(),
        "threads --json",
    ));
    assert_eq!(
        listing
            .unwrap()
            .to_string()
            .matches(&format!("{project}/"))
            .count(),
        THREAD_COUNT
    );
}

fn check_load_balancer() {
    let cluster = start_cluster();
    let servers =
        (0..3).map(|index| format!(" server node{index} {}\n", cluster.get_node(index).address));
    let config = "global\n maxconn 200\n nbthread 1\ndefaults\n mode tcp\n timeout connect 60s\n timeout client 60s\n timeout server 60s\n\
                  listen cdg\n bind 127.0.0.1:{port}\n balance source\n".to_owned() + &String::from_iter(servers);
    let proxy = ProxyProcess::start(&cluster, &["haproxy", "-f"], &config);
    check_all_operations(&isolate_client(&cluster, proxy.get_address()));
}

fn check_connect_proxy() {
    let cluster = start_cluster();
    let config = format!(
        "Port {{port}}\nListen 127.0.0.1\nBind {PROXY_SOURCE_IP}\nBasicAuth alice password\n"
    );
    let proxy = ProxyProcess::start(&cluster, &["tinyproxy", "-d", "-c"], &config);
    // A client never proxies 127.0.0.1.
    let listener = TcpListener::bind("127.0.0.3:0").unwrap();
    let server = listener.local_addr().unwrap().to_string();
    forward_connections(listener, cluster.get_node(0).address);
    let url = format!("http://alice:password@{}", proxy.get_address());
    check_all_operations(
        &isolate_client(&cluster, server)
            .with_variable("HTTPS_PROXY", &url)
            .with_variable("NO_PROXY", "invalid")
            .with_variable("CDG_CA_FILE", ""),
    );
}

/// Passes on to `target` only the connections that come from the proxy.
fn forward_connections(listener: TcpListener, target: String) {
    std::thread::spawn(move || {
        let is_from_proxy = |client: &TcpStream| {
            client
                .peer_addr()
                .is_ok_and(|address| address.ip() == PROXY_SOURCE_IP)
        };
        for client in listener.incoming().flatten().filter(is_from_proxy) {
            let (client, server) = (
                Arc::new(client),
                Arc::new(TcpStream::connect(&target).unwrap()),
            );
            for (source, destination) in [(client.clone(), server.clone()), (server, client)] {
                std::thread::spawn(move || {
                    let _ = std::io::copy(&mut &*source, &mut &*destination);
                    destination.shutdown(Shutdown::Both)
                });
            }
        }
    });
}

fn check_http_ingress() {
    let cluster = start_cluster();
    let certificates = cluster.get_data_directory().join("node-1");
    let temporary_paths = ["client_body", "proxy", "fastcgi", "scgi", "uwsgi"]
        .map(|kind| format!("{kind}_temp_path {kind};"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.log info; events {{}}
         http {{ access_log nginx.log; {paths} server {{
             listen 127.0.0.1:{{port}} ssl; ssl_protocols TLSv1.3; proxy_ssl_protocols TLSv1.3;
             ssl_certificate {directory}/node.pem; ssl_certificate_key {directory}/node.key;
             proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
             location /tools/ {{ proxy_pass https://{node}/; }}
         }} }}",
        paths = temporary_paths.concat(),
        directory = certificates.display(),
        node = cluster.get_node(1).http_address,
    );
    let proxy = ProxyProcess::start(
        &cluster,
        &["nginx", "-p", ".", "-e", "nginx.log", "-c"],
        &config,
    );
    let endpoint = isolate_client(&cluster, format!("https://{}/tools", proxy.get_address()));
    let secret = endpoint.token.split('.').next().unwrap();
    check_all_operations(&endpoint);
    check_all_operations(&endpoint.clone().with_token(secret));

    let without_scheme = isolate_client(&cluster, proxy.get_address());
    let error = run_command(&mut create_command(
        &without_scheme,
        &certificates,
        "threads --timeout 3s",
    ))
    .unwrap_err();
    assert!(error.to_string().contains("https://HOST:PORT"), "{error}");
    let log = fs::read(cluster.get_scratch_path("nginx.log")).unwrap();
    let log = String::from_utf8_lossy(&log);
    assert!(
        log.contains("/tools/sync") && !log.contains(secret),
        "{log}"
    );
}
